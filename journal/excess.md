# An overload should cost only its excess

## The problem

At twice its peak a node answered 56% of that peak within 2 s, and at four times 16%. It was normal again 5 s after the load fell. The targets were 80% and 1 s.

## The limit

Every query that reaches a node must be read and replied to. A bare loop of `epoll`, `recvfrom` and `sendto` over 4,000 connections takes **12.2 to 13.8 µs** a request on a quiet machine, and 19 to 30 on a busy host.
A `veltra` query takes 110 µs of a one-core node, with ingest. If a refusal costs a share *r* of that, and *k* times the peak is offered, a node that refuses all the excess answers (1 − *rk*) / (1 − *r*) of its peak.

| *r* | Twice | Four times |
| --- | --- | --- |
| 0.11, the bare loop | 87% | 62% |
| 0.18 to 0.28, the node | 78 to 61% | 34 to 0% |

Of a node's refusal, 88% is the socket. Up to a third of that wakes a client that sleeps on another virtual core. So **80% at four times cannot be had by refusing**. It takes clients that do not send all the excess.

What is best depends on the client, which a node cannot see:

| The client | Refusing all the excess gives | Refusing nothing gives |
| --- | --- | --- |
| A pool whose queue may grow as old as its timeout | The formula | Nothing in time |
| A pool that drops what has waited half as long, as `shoal bench` now does | The formula | The whole peak |
| Clients that ask again at once | A machine for refusals | The whole peak |

So a node refuses while that leaves it 40% of its peak, and otherwise rests from refusing.

## What was wrong

| Cause | How it showed | Change |
| --- | --- | --- |
| The line refused whatever had waited 10 ms, which after any pause is all of it | On a busy host, 750 answers a second of 5,500 with the pools already drained, and refusals at half the peak | Refuse by the line's length, which keeps 50 ms of work. An overload ends when the line is empty |
| It found refusing futile only after 8 s at 90%, and then rested for 32 s whatever came | Clients that ask again at once got 57% in their first 12 s | Judge by the answers that are left, within 2 s. A rest ends with its overload |
| Only a pipeline's first query could be refused | At four times, 28 to 49%, and still failing 3 s after | An input's plain queries share one verdict |
| [Logins went ahead of the line](bugs/reconnecting-clients-kept-a-node-down.md) | No answers, even after the load fell | Meter them beside a long line |
| [A sender did not see its server's queue](bugs/a-full-server-got-no-window.md) | A starved cluster answered nothing in time | Windows follow the wait for cores |

## Figures

0.6.0 and this change ran in turn, three times each, with the same clients, on a machine of 32 cores with nothing stolen. Six clusters ran side by side. Each had ingest, whose p99 on a single node was 80 ms in the worst second, where 0.6.0's was 199.
The [clients](attempts/overload-clients.patch) check no answers. `shoal bench` ran beside them at 100 queries a second for the ingest, and its verdict was not read. The rows of `shoal bench` checked every answer, and none was wrong.

The peak was about **9,000** for both. Each cluster offered multiples of its own measure of that, which took 2 s and lay between 6,200 and 10,600. So single runs differ much, and the worst is shown too.

| Answers a second in time | Offered | 0.6.0 | Now |
| --- | --- | --- | --- |
| `shoal bench`, 6 s | 24,000 | 5,091; 6,068; 6,378 | 6,571; 6,346; 7,015 |
| | 48,000 | 3,285; 3,246; 3,565 | 5,754; 6,840; 8,005 |
| A pool of 4,000 that drops after 1 s | Twice, 8 s | 8,681; 7,118; 6,190 | 7,248; 6,539; 7,904 |
| | Four times, 10 s | 4,115; 4,995; 6,236 | 8,584; 8,888; 9,651 |
| One that drops only at its timeout of 2 s | Twice | 7,568; 5,150; 6,922 | 5,273; 6,924; 7,321 |
| | Four times | 3,801; 2,052; 3,066 | 3,392; 2,500; 3,517 |
| One of 3,000 that then cancels and reconnects | Twice | 9,121; 6,588; 8,678 | 8,278; 7,093; 8,885 |
| 3,000 clients with no queue, which do so after 300 ms | Four times | 517; 603; 501 | 5,969; 6,005; 7,189 |
| 4,000 clients that ask again at once, 12 s | | 4,686; 4,996; 4,556 | 8,138; 7,646; 8,723 |
| Pipelines of eight queries, each with its Sync | Four times | 3,077; 2,395; 3,917 | 8,066; 7,822; 9,664 |
| 24 nodes on two cores, line queries, 12 s | Twice what 100 clients got | 4,323; 854; 2,715 | 3,485; 3,827; 5,047 |

**At twice the peak nothing was gained on a quiet machine.** Both releases keep about three quarters, and the gain there is on hosts that pause. Part of the step from 56% and 16% is the generator's, which now drops stale queries: with it 0.6.0 keeps 57 to 71% and 36 to 40%.

| The p99 of the queries that were due in each second after the load fell, ms, in the second pair of runs | 0.6.0 | Now |
| --- | --- | --- |
| From twice, through the pool that drops after 1 s | 12, 11, 16 | 33, 11, 11 |
| From four times, through that pool | 1,320, 600, 18 | 1,374, 638, 19 |
| Through the pool that drops at its timeout | Failures, 1,723, 982, 246 | Failures, 1,631, 888, 146 |
| Clients that reconnect | Failures in all 3 s | Failures, 11, 11 |
| Pipelines | Failures in all 3 s | 110, 11, 18 |
| 24 nodes | Failures for 3 s, 617 | 191, 9, 11 |

## Tried and dropped

| Idea | Result |
| --- | --- |
| Refusing in the poller, while the socket is warm | In the bare loop 24.0 and 23.3 µs, against 24.9 and 22.9 |
| Edge-triggered `epoll` | 22.0 and 22.4, against 22.2 and 21.7 |
| `recvfrom` and `sendto` for `read` and `write` | 22.2 and 21.7, against 24.0 and 23.3. Kept |
| Sending replies in bursts, so that the client is woken less | A write after 100 µs of work took 30 to 46 µs alone, 44 to 58 in eights, and 27 to 32 in 32s |
| Refusing down to a third of the room, for longer runs of each kind | Switched every 250 ms in one run: 2% more answers, and 10% more refusals |
| Resting below 60% of the peak | At *r* = 0.3 the formula puts that at twice the peak. A pool with a deadline got nothing in a rest |
| Learning the clients' timeout from those that hang up | In the simulated line the first wave of reconnections was already lasting. Metering logins does it alone |
| [Ending a rest when clients hang up](attempts/abandoned-queries-end-a-rest.patch) | It is a race, which was won in one of three tries. Once a pool's queue is as old as its deadline, each new connection gets a query that has no time left, and no server can help |

I had expected a refusal's own code to be the cost. It is 4 µs.

## What still stands in the way

- **Four times through a pool that drops nothing before its timeout.** It keeps 30 to 40% of 10 s, but the last second had none. The bare loop would allow 62%.
- **Between about twice and three and a half times,** a node refuses all the excess, and keeps what the formula says. Resting sooner would give some clients all and others nothing.
- **Recovery from a rest takes 2 s.** One is for the pool to drop its queue, and one for what came meanwhile. Refusing that would fail queries that can be answered in time.
- **A pool too small to make the line stand** looks exactly like as many clients that wait for each answer, such as `pgbench`, which must not be refused. Only the pool can bound its queue. If it does, it gets the whole peak.
- **The console's SQL box** is the only way to query by HTTP, and does not wait in line. On a busy host, 3,000 clients of it that asked again at once got 35% of what 50 did, and held writes up for about 2 s.
- **The peak is flat.** Sockets are 32% of a full node, of which 12 wake clients. Fragments are 24%, the operators above them 7, the session 7, and routing 8. No function of Shoal's has 1.5%. Scanning a late text twice is 1%, and was left.

## Two events that still miss

Each ran once at full size, on 32 cores, at `93d4e451`. Nothing here was aimed at them, and 0.6.0 did not run beside them, so a difference may be the host's or another change's.

- **`costly-queries`:** cheap queries' p99 was 36 ms in the worst 10 s, against a target of 25, and 67 in the first second. In all other seconds but one it was at most 23.
- **`cpu-shortage`:** normal after 3 s, against 2. For about a second and a half the nodes mostly stored 12 s of readings that gateways sent again. The 50,000 queries that the generator had kept then took 2 s, at 44,000 a second.
  During the shortage about 3% of the queries were answered. At 15% of the size, with six nodes on one core, ingest took about half of that core, readings fell to a third or less, and there were about 100 elections. A cluster that ingest alone fills still collapses.
