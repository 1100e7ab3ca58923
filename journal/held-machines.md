# Whose machine the slowest queries wait for

## The problem

On 489 one-core machines a typical second had a p99 of 104, and the target is 50. The slowest 1% spent 58 waiting for the network, so I expected that hedges came too late, or were denied.
**No rule for hedges was changed, since none gained.** Times are in ms.

## What the machines showed

These are the calm seconds of 90 one-core machines with two nodes each, under 10,000 queries a second, with [the clock's new tuning](timetables.md#more-relays-and-closer-departures-in-070). A typical second had a p99 of 66 at the client. The times are those in the node.

| The query's own node | Share of all queries | Of the slowest 1% | p50 | p99 | Its largest parts | Hedged; denied |
| --- | --- | --- | --- | --- | --- | --- |
| Quiet, on a calm host | 39% | 10% | 14 | 53 | Network 23, clock 19 | 8.0%; 2.6% |
| A server, on a calm host | 27% | 23% | 10 | 67 | Clock 23, network 15, closing 11 | 4.8%; 0.2% |
| Any, on a host that takes 12% or more | 34% | **67%** | 17 | 95 | Network 41, clock 20, queue 13, socket 12 | 8.7%; 2.2% |

Much of "network" is thus the node's own machine standing still while the answer waits for it. A calm quiet node already hedges at about its p91, which is all that a tenth more requests can buy.
Its p99 is that wait and one more usual query, so only a quicker usual query shortens it.

## Options

[A simulation](attempts/hedges-past-held-machines.patch) ran the real code on 50 nodes, with 2,300 queries a second. Three hosts in ten took 20 to 60% in pauses of about 15, and a server was cut off. It has no cost for packets. Figures are means of eight seeds.

| Rule | p99 on calm hosts | p99 of the hot line, on all | The second of the cut | Hedged; denied |
| --- | --- | --- | --- | --- |
| As it is | 48 | 78 | 84 | 5.6%; 0.9% |
| A node whose timer was late waits 2 more before it hedges | 48 | 77 | 82 | 5.2%; 0.8% |
| Young calls leave most of the budget to older ones | 50 | 78 | 78 | 5.0%; 3.2% |
| Both | 51 | 78 | 82 | 4.9%; 2.9% |
| Both, and hedges come 30% sooner | 49 | 78 | 78 | 8.0%; 12% |

With calm quiet nodes and a fifth of the other hosts noisy, the p99 was 37 to 41, and the second of a machine's loss had 40 to 72.

## What a query costs in packets and calls

On those machines a quiet node sent 1.1 router messages for each request, and a server about 2.7 messages in all for each that it routed: 1.2 of the router's, 0.8 to feed copies, and 0.6 to the clock.
A third of all packets were bare acknowledgements. Delaying those saved 2 to 3% there, and a link that rests for 40 ms always pays for one. Only datagrams would avoid it, and they need a port, keys and a format of their own.

On 24 local nodes, under `strace`, each packet cost a write, and each arrival a read and about half of one more that found nothing. A client's request added a call each to `epoll_ctl` and `getsockopt`, and one to four timers were set for it.
Those take microseconds, where a packet takes 108 at each end, so none was removed. Queries and posts were not counted apart.

## What stands in the way

Two thirds of the slowest queries are on machines that themselves stand still, where nothing in the cluster can answer for them. Only their clients can leave, and `/serving` tells them to from 30% stolen.
