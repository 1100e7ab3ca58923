# Holding an overload back

> **Partly replaced.** [Write queues](doors.md) replaced the turnstile, and a node now refuses only [a lasting overload](lasting-overload.md).

[A saturated node must still run Raft](routing-overload.md) gave each node its lanes. The cluster as a whole still
collapsed, in three ways. All figures are single runs on virtual machines, whose speeds differ by up to a half.

## Many gateways, few holders

Four one-core nodes that all held the hot range kept 85% of their capacity at twice that load, which is why the
collapse had been missed. It needs nodes that hold nothing. Twenty one-core machines ran `line-storm --scale 0.05`
over 8,000 connections, with balancing off after the warm-up had left the hot line on three of them, or on four in the last row.

| Answers a second, when offered | 20,000 | 60,000 | A holder's refusals a second | Posts that got 503 |
| --- | --- | --- | --- | --- |
| Before: a bound on each node's reads | 3,300 | 3,000 | 13,000 | 1,147 |
| The holder tells each gateway when to come back | 4,200 | 4,400 | 18,000 | 12 |
| And each gateway keeps a window (6e7b3a8) | 12,400 | 18,400 | 100 | 0 |

Before, every read went to each holder in turn, and a packet costs about as much as a query on these machines.
The second figure of the last row is higher because the cold fifth of the queries grows with the load. Another run
with windows, which held 6,000 a second, answered 8,200 of 12,000, 10,500 of 30,000 and 14,700 of 90,000. No post failed, and p99 was back 6 s later.

I expected the come-back time to be enough, and it is simpler than a window. It failed because the queue was in front
of the gate, in the kernel. Refusals arrived in clumps, a few hundred milliseconds late, and a gateway rested for 40 ms
of each clump. A window is clocked by the answers, so lateness cannot defeat it. The come-back time stayed for the case
that a window cannot cover: more gateways than the holder has room for reads.

Reads are not queued at the gateway. The holder's queue is already cheap and fair, and a second one would need its own
hand-over and time limits. Reads whose asker has gone are not canceled either: a cancel is a packet, and hedges bound them to 5%.

At 100 machines a saturated leader left all 48 replicas behind, and each read asked 7 to 13 of them. A replica now holds
the read for longer after two refusals, and such a leader gets no remote reads (162823d).

## How long a queue

| Limit | Result |
| --- | --- |
| A count of reads | 256 reads are 60 ms of line queries, and 2.5 s of larger ones |
| The wait that a read has had | A stall would turn slow answers into errors. Not built |
| 500 ms, and 40 ms once any is refused | Quick answers in an overload. But in simulation, clients that would have waited 330 ms latched it around a 100 ms pause, and were then refused again and again |
| 250 ms, from the reads held and their recent cost | Chosen |

The cost was first the time between departures. Reads that take turns end together, so the gate let thousands in, and
answers fell to 41% of capacity. It is now the larger of that and their work. A few 10 ms hiccups then tripled the estimate,
and refused 49 queries in a run whose slowest took 78 ms. So it must stay high for 100 ms (bf08ffe).

## Refusing costs too

Three one-core nodes that answer about 12,000 line queries a second, over 6,000 connections:

| Answers a second, when offered | 40,000 | 130,000 | |
| --- | --- | --- | --- |
| Before: refused at the snapshot | 8,000 | 600 | Also refused posts, and gave `58000` |
| Refused at the gate, and then tried at the other holders | 1,600 | 1,700 | Scans had 23% of the cores |
| Busy nodes do not forward, and refusals are paced | 9,600 to 11,100 | 1,400 | No post failed, and no `58000` |

Refusing at the snapshot costs about 23 µs, half as much as at the gate, but cannot tell a write or a cold range from the
hot one. At ten times the capacity even that takes the whole core. So refusals are paced, and the nodes go on scanning. The last
figure is low all the same: the benchmark queues what its connections cannot take, sends the oldest first, and gets each answer
just after its 5 s limit. No server can help such a client. Its queue is also why p99 takes 6 s to recover.

Letting the lane work for as long as its last yield took changed nothing here (9,600 both ways). Beside a flood of writes it cut
query p99 from 377 to 270 ms, but it delays Raft by up to 4 ms a hop, and was left out.

## A flood of readings

Every post was decoded as it came, and proposed at once. Seconds of writes then stood in Go's run queue and in the logs, ahead of
the entries that close, so no replica could answer. With 2,000 `veltra` queries a second:

| | Readings saved a second | Queries answered a second | Memory |
| --- | --- | --- | --- |
| 4 one-core nodes, offered 4 million: before | 1.8 million | 5 | 8.2 GiB |
| After (ee407f2) | 4.0 million, with some posts sent again | all but 0.4%, p99 475 ms once the backlog had gone | 5.4 GiB |
| 3 one-core nodes, offered 3.75 million in large posts: before | 1.7 million | 37 | 3.6 GiB |
| After | all, and the backlog | all but 0.2%, p99 319 ms | 2.3 GiB |

A lane around the decoding was the first idea, but a body is inflated while it is read, and a slow sender would have held the
lane. The turnstile holds nothing. It only starts the next posts when the scheduler has run out of work, so the queue forms
before any is spent on them. The leader's bound covers the case in which the gateways are idle and the holder is not.
The two were only measured together. [Doors](doors.md) have since replaced the turnstile.

The designs that lost here were tried in a working tree, and are not in the history.

## The rules in detail, as of 0.6.0

### The path of a write

A flood may slow its own writers, and never another range's readers. So its queue forms as early as it can, where it costs least.

| Stage | What waits there |
| --- | --- |
| The receiving node's [admission queues](../docs/use/writing.md#backlogs-and-large-requests) | Large requests and backlogs, mostly still unread |
| The leader's queue | Writes beyond 1 MiB of unapplied log a node. Small ones go first, and each range always has room for a large one. A range that closes ahead takes few large ones at a time, and one whose learner is falling behind only four a second |
| The replica's job | Committed writes, up to 256 KiB at a time |

The goroutine that runs Raft touches no data for an ordinary write. Each replica has one *job* at a time, which applies writes, forgets old
stamps or starts a save, and may wait for the disk. Jobs of different ranges run side by side. Changes to the
range itself are applied between jobs. A merge or a snapshot holds up Raft until the job ends.
