# The lead: 75 ms

## The question

A range that is being read closes stamps ahead of the clock. A longer lead hides longer stalls from
readers, and makes every write wait longer. The usual alternative has no lead: read at the leader, and
confirm leadership with Raft's ReadIndex.

## Measurements

`veltra` at full scale, six nodes on one otherwise idle 32-core EPYC, three runs of each build in turn.
`scripts/compare-leads "0ms 250ms 75ms"` at `5e1867b` gives each lead 25 s of one run. `6dd5387` is the
ReadIndex build, which `5e1867b` removes. Steady figures are the median of ten seconds, and cells show
the range over the runs.

| | Lead 0 | Lead 75 ms | Lead 250 ms | ReadIndex |
| --- | --- | --- | --- | --- |
| Query p50, ms | 3.8 to 4.5 | 2.6 to 2.8 | 2.6 to 2.7 | 3.1 to 3.5 |
| Query p99, ms | 10.8 to 13.3 | 7.2 to 8.0 | 7.0 to 7.6 | 12.5 to 47 |
| Worst 1 s p99 while a node is paused for 2 s, ms | 15 to 83 | 8.4 to 9.1 | 8.1 to 9.6 | 1,800 to 2,900 |
| Write acknowledgement p99, ms | 15 to 17 | 87 to 88 | 262 | 17 to 29 |
| One client's inserts a second, one at a time | 114 to 120 | 13 | 4 | 84 to 114 |
| The store's cores | 16.5 to 17.2 | 12.0 to 13.5 | 11.3 to 12.6 | 15.9 to 16.6 |

With the 75 ms lead, killing a node and starting it a second later gave a worst 1 s p99 of 13 to 17 ms.
It answered SQL 1.0 to 1.5 s after it started.

The ReadIndex build is an experiment, kind to it in one way and unkind in another. All reads at one
stamp share a round. But the router and balancer were built for any replica to answer, and I did not
find out how much of its bad failover is theirs. The leads always ran in the same order, so the cores
at 250 and 75 ms are too close to rank.

## Choice

75 ms is the longest of these that keeps writes under 100 ms, and 250 ms buys readers nothing more.
I had expected no lead to be cheaper, as it commits no empty entries for a quiet range. It costs four
cores more: every new stamp is a Raft round, and readers park and wake for it. The price of the lead falls
on a client that writes one statement at a time to a range being read. It should batch.

## What closing costs

I expected the empty entries to dominate. `BenchmarkUpkeep` (six hosts in one process, real logs, no
sockets, on a busy machine) gave 200 allocations an entry over its three replicas, and 1.6 to 1.8 cores
for 600 ranges. But the balancer keeps `veltra` at about 70 ranges, and a profile of a real cluster showed
system calls instead: each follower synced once for each leader, and each commit sent two more frames.

Nobody waits for an entry that closes 75 ms ahead. So its followers now wait up to 8 ms to share a sync,
and learn of its commit with the next entry. A reader that does wait turns this off for a second.

| | Before (`fcc7a5d`) | After (`d336c3e`) |
| --- | --- | --- |
| `BenchmarkUpkeep`, frames a second | 2,600 | 1,510 |
| Its cores, 60 ranges | 0.43 | 0.35 |
| Its cores, 600 ranges | 1.7 | 1.4 |
| `veltra` at scale 0.1, cores writing the log | 0.15 | 0.06 |
| The same, cores sending frames | 0.12 | 0.06 |
| A reader's longest wait in a simulated failover | 5 ms | 23 ms |

The `veltra` rows are one profile each, of builds a few commits apart. At full scale the log now takes 0.2
core and the protocol with its frames 0.3, beside 0.8 for applying readings.

Two further steps were only reasoned. Syncing only at the node's own tick would save about 0.1 core, but
an answer would sometimes miss the leader's next tick and cost readers 20 ms more. Closing all of a node's
ranges with one message outside the Raft logs would make 600 ranges nearly free, but each promise would
then need its own majority and its own hand-over at elections, splits and merges.
