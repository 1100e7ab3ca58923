# Other clients than the load generator

## The problem

All tuning had used `shoal bench`, which sends one message for a query. `scripts/bench-clients` times one small join as other clients send it, on one node of three with eight cores in all. Each figure is one run of 2 s.

| Client | A second | µs of CPU each |
| --- | --- | --- |
| Literals; an unnamed statement; a prepared one | 103,000; 98,000; 79,000 | 30; 33; 42 |
| The same on a slower host; with TLS | 77,000; 61,000; 71,000; 78,000 | 49; 61; 53; 56 |
| Between `BEGIN` and `COMMIT` | 36,000 | 97 |
| 2,000 connections | 135,000 | 47 |
| A new shape each time | 3,700 | 1,050, a third of it the optimizer |
| A new connection each time, from four clients | 226 | 1,900. The time is mostly the client's password hash |
| A graph of 300 rows, as Grafana asks for it | 8,100 | 319, a quarter of it sorting `numeric` |
| 200,000 rows | 14 | 0.4 a row |

None of these is far from its floor. The worst gap appeared only beside other load: every round trip waited for [a batch](intake.md), and for that batch's read of the clock.
A driver that sends a ping, `BEGIN`, the query and `COMMIT` paid that four times. On 60 machines a read of the clock took 15 ms.

## Options

| Option | Verdict |
| --- | --- |
| Look at the input before deciding whether it waits | It must first be read, which is the wake-up that batches save, and TLS hides it |
| Read at once whatever comes in a transaction block | It misses `BEGIN` and pings, and takes the query out of its batch |
| **Guess from the connection's last four inputs** | Chosen. It knows no statement, and a wrong guess only makes a query read the clock by itself |

| One client beside 2,000 other queries a second, ms | Before | After |
| --- | --- | --- |
| `SELECT 1` | 2.04 | 0.15 |
| A query between `BEGIN` and `COMMIT` | 6.04 | 2.02 |
| A new connection and a query | 18.2 | 9.4 |
| The query alone | 2.03 | 2.01 |

It costs wake-ups. With 64 clients that never pause, a block took 3.2 times the CPU of a lone query, where it had taken 2.8.

Clients that wait for each answer were hurried only if nearly all of a node's clients did. Now it is enough that they send most of its requests. A unit test shows that, and it was not timed.
One such client beside heavy traffic still gets one query through in each batch.
