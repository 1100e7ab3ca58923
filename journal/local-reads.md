# A shorter path for local reads

## The problem

Outside its fragments and the kernel, a query of `veltra` took 76 to 100 µs, by the host's mood. The same code takes about 25 when it is warm.
The plan was to bypass the router, and to pass vectors in place of bytes. A profile of a running cluster showed how little that could gain:

| Part, of 76 µs | µs |
| --- | --- |
| Encoding and decoding results | 4.6 |
| The same for arguments, and finding the fragment by its bytes | 3.6 |
| The router's asking side | 4 |
| Metering the range | 1.9 |
| Narrowing the keys | 5.4 |
| Literals | 3.4 |
| The rest, in about 300 functions, none over 1.5 | 53 |

Rows were already written in place in the connection's buffer, and the snapshot already taken once a beat. The cost is cold code and data:
each of a beat's seven queries woke its own goroutine, with its own stack, often on another core.

## Options

Six nodes on 16 cores served 20,000 queries a second. The variants ran on two nodes each of one cluster, so that they shared the host's noise.
Each table is one run of 10 s, with a figure for each node, in µs a query. *All* includes ingest and replication.

| | Session's path | Fragments | All |
| --- | --- | --- | --- |
| A goroutine for each connection | 101, 94 | 86, 89 | 496, 493 |
| **In turn**, 8 for each runner | 76, 78 | 85, 77 | 489, 466 |
| **In turn**, 32 for each runner | 76, 74 | 75, 79 | 456, 443 |

`83e2688` has 16. A resting connection has no goroutine. One that is about to wait, or to work for long, steps aside, and after 2 ms all that are queued start at once.

The second step (`e363b7a`) keeps a connection in the epoll set between queries, and spares some copies. With the reuse of a statement's state, below, it took the session's path
from 73–75 µs to 67–72, and the socket from 21.2 to 19.5. The total did not move measurably.

| Not committed | Why |
| --- | --- |
| Reuse a statement's own kilobyte of state | It is a quarter of what a query allocates. But it is also the statement's context, which cursors and forked tasks keep |
| Reuse the tree of operators that ran last | The total was 6% less in one run, whose nodes had unequal work. [An earlier trial](fixed-cost.md) found nothing |
| Also lock each runner to a thread | It saved 11 µs in queries, and cost 21 in Go's scheduler |
| Pass vectors within a process | Not built. It could save 2 to 4 µs, and needs a second path for results, which a retry must be able to take back |
| Bypass the router | Not built. It could save about 3 µs, and would repeat the router's checks |
| Put the program's text on huge pages | A wrong guess: it is there already |

## What is left

About 70 µs, against the floor of 25. With 70,000 queries a second on offer it was about 43, since longer beats are warmer. No part is worth more than 1% of a node.
Only less code on the path would help: for example, one compiled step from a cached shape's literals to its keys and arguments.
