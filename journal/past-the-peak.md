# A node past its peak

> **Partly replaced.** The rule for refusing is gone. A node now refuses only [a lasting overload](lasting-overload.md).

## The problem

Four one-core nodes were offered up to 70,000 line queries a second on 12,000 connections (`scripts/bench-overload`). Their answers fell from 31,000 a second to 16,000, and on a busy host to 4,000.
Leaders were suspected 25 times, and writes took half a second.

## Causes

A trace showed up to 1,400 goroutines ready to run, and the network unread for up to 135 ms. The [line](statements-in-line.md) is there to prevent just that. It leaked in three ways:

| Leak | Change |
| --- | --- |
| A query was refused only at its replica, and the refusal was then held back on a goroutine of its own | The line marks a statement that has waited 200 ms, and the session refuses it before routing |
| Runners that waited for a turn counted as stuck, and were replaced fourfold every 2 ms. Their own queue then kept the next ones stuck | None is replaced while eight for each core wait for a turn |
| A runner looked at the network after a millisecond of its own work. During a collection each query took long enough to step aside, so every runner was new, and none ever looked | The millisecond is the line's |

I expected the first to be the cure. It was the third.

| One run each | Answers a second, of 35,000 or 40,000; of 70,000 | Write p99, ms | Network unread, ms |
| --- | --- | --- | --- |
| Before | 25,900; 16,300 | 426 | |
| The first change, with up to three refusals for each answer | 18,500; 16,800 | 332 | 88 |
| Before, on a busy host | 8,300; 4,000 | 549 | |
| The first two with one refusal for each answer, right after that run | 9,100; 6,300 | 635 | 135 |
| **All three**, on a host that was about as slow at the usual load | 17,800; 17,200 | 86 | Under 14 |

A refusal costs about a third of an answer, nearly all in the socket. So a node cannot refuse a threefold excess and keep its answers too, and it prefers the answers.

## What a node cannot see

A client with a small pool keeps its queue to itself. Once that is as old as the client's timeout, every answer comes too late, though the node is quick. Refusing whenever the line never empties
would end that, but would also refuse every client that waits for each answer, such as `pgbench`. It was not built.

Repair went on under such loads. Eight nodes and their load shared two busy cores, and were offered 12,000 queries a second. Two killed nodes were ready in 1 and 2 s, an emptied one in 6, and a dead one's replicas were rebuilt within 26 s.
With 19 nodes the three restarts took 3, 6 and 4 s.

## The peak itself

| One run each, with half of `veltra`'s writes unless stated | Queries a second | p99, ms | The nodes' cores | Limited by |
| --- | --- | --- | --- | --- |
| Three nodes on 11 cores | 70,000; 89,000 | 71; 125 | 7.6; 8.5 | The generator's five cores |
| Six nodes on 12 | 60,000; 73,000 | 34 to 81; 121 | 8.2; 9.3 | Their two runners each. A long line now takes spare threads too |
| Six on 22 of a machine whose 32 were all busy, with all the writes | 80,000; at most 114,000 | 225 | 18; 20 | CPU. The generator too cost 1.6 times as much there |

A further query costs 60 µs, and no lock shows. At 90,000 a second, fragments took 27% of the nodes' time, sockets 16%, the session 13%, routing 8%, the receiving node's operators and rows 9%, and allocating and collecting 9%.
Reusing a query's task, arguments and portal spares about 5 of its 21 allocations. That was not measured apart, and by the profile is 2%.

A start with cold caches at three quarters of the peak answered a third as fast for 3 s, while it built row caches and read replicas, and had caught up after 13 s.
