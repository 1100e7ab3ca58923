# The lead: from a fixed 75 ms to what each range needs

## The question

A range that is being read closes stamps ahead of the clock. A longer lead hides longer stalls from
readers, and makes every write wait longer. The usual alternative has no lead: read at the leader, and
confirm leadership with Raft's ReadIndex.

## A fixed lead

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

## The first choice

75 ms was the longest of these that keeps writes under 100 ms, and 250 ms buys readers nothing more.
I had expected no lead to be cheaper, as it commits no empty entries for a quiet range. It costs four
cores more: every new stamp is a Raft round, and readers park and wake for it. The price of the lead falls
on a client that writes one statement at a time to a range being read. It should batch.

## What closing cost then

I expected the empty entries to dominate. `BenchmarkUpkeep` (six hosts in one process, real logs, no
sockets, on a busy machine) gave 200 allocations an entry over its three replicas, and 1.6 to 1.8 cores
for 600 ranges. But the balancer keeps `veltra` at about 70 ranges, and a profile of a real cluster showed
system calls instead: each follower synced once for each leader, and each commit sent two more frames.

Nobody waits for an entry that closes 75 ms ahead. So the other voters waited up to 8 ms to share a sync,
and learned of its commit with the next entry. A reader that did wait turned this off for a second.

| | Before (`fcc7a5d`) | After (`d336c3e`) |
| --- | --- | --- |
| `BenchmarkUpkeep`, frames a second | 2,600 | 1,510 |
| Its cores, 60 ranges | 0.43 | 0.35 |
| Its cores, 600 ranges | 1.7 | 1.4 |
| `veltra` at scale 0.1, cores writing the log | 0.15 | 0.06 |
| The same, cores sending frames | 0.12 | 0.06 |
| A reader's longest wait in a simulated failover | 5 ms | 23 ms |

The `veltra` rows are one profile each, of builds a few commits apart. At full scale the log then took 0.2
core and the protocol with its frames 0.3, beside 0.8 for applying readings.

Two further steps were only reasoned. Syncing only at the node's own tick would save about 0.1 core, but
an answer would sometimes miss the leader's next tick and cost readers 20 ms more. Closing all of a node's
ranges with one message outside the Raft logs would make 600 ranges nearly free, but each promise would
then need its own majority and its own hand-over at elections, splits and merges.

## Why it had to change

One read, even an `UPDATE`'s own, gave a range 75 ms of lead for 3 s. So one client that changed a device's work orders in turn got 12 a second, anywhere.
And in a large cluster every range that was read at all synced 50 times a second, with nothing to share the syncs with. `caf1767` replaces the fixed lead, whose last commit is `bb49e79`.

| Question | Options | Choice, and why |
| --- | --- | --- |
| When does a range close ahead? | A flag on the reads of writing statements; or counting | Counting, with each change to rows cancelling three reads. It needs nothing from SQL, and also covers a `SELECT` that is followed by an `UPDATE` |
| How often? | Every 8 ms on ranges with writers; or every 15 ms on all | Reasoned: a client that waits for each answer falls into step with the ticks, and gets one write in each if its margin and its own work fit in one. So 15 ms gives 66 a second, and 8 ms would give 62 at twice the cost |
| How far? | A constant; from the share of reads that wait; or from the time to commit | The last two together. Waits alone adapt too slowly on a range with ten reads a second, and the commit time knows nothing of the followers' tree |
| The clock's tick | 5 ms, or 1 ms | 1 ms. A write waits for the clock to pass its stamp, so 5 ms alone allowed 200 a second |
| Late syncs | Keep them for long leads; or drop them | Dropped. They need 60 ms of lead, and were a second way for everything to work |

`scripts/bench-lead` on an idle 32-core EPYC: six nodes, full `veltra` with two minutes preloaded, three runs of each in turn.

| | Fixed, `bb49e79` | Adaptive, `6b4c922` |
| --- | --- | --- |
| Query p99, ms | 7.2 to 7.6 | 7.4 to 7.7 |
| Write acknowledgement p99, ms | 87 | 26 to 31 |
| The store's cores | 10.9 to 12.4 | 12.4 to 13.0 |
| One client's `UPDATE`s a second on the hot line | 12 | 66 |
| The same on an idle cluster | 12 | 140 |
| Worst 1 s p99 when the hot line's leader is killed, ms | 21 to 27 | 54 to 81 |
| The same when it is paused | 14 to 29 | 1,900 to 2,100 |

**The pause.** A new leader is elected after 65 ms, as before. But 75 ms of lead hid that, and 20 ms leaves a stall of about 50 ms on nearly every query. The benchmark's client avoids a node
that is silent for 30 ms, so it avoided all six, and then chose among them at random, the paused one included, with its budget of repeats spent. It now trusts a node that
answers again. A client with a timeout under 70 ms will still see a failover, which is the real price of the short lead. Detecting failure in 35 ms would hide it, but every such stall of a busy
machine would then move leadership, so I did not build that.

**The idle client** was held back by the pace of the clock's rounds, of which a write needs three. They now go at once when all clients are waiting.

**The cores** went to frames: 12,000 a second, four for each pair of nodes and tick. The answer to a commit is now left out, and so is a commit that closes nothing.

## Where packets are dear

On one-core machines a packet costs about 200 µs, and a holder of eight replicas sent 450 to 1,300 Raft messages a second. A line cut into 200 ranges saturated its leaders too. In both cases
the margin is long already, so a tick of 15 ms gains writers little. Such a node now closes at every second or third tick, all its ranges together, and heartbeats slow down with the watcher's timeout.
In the next run, on 287 machines, holders of six replicas sent 250 to 550. The two runs differ in much else.

## At the end of the round

`scripts/bench-lead 75ms --set 'writes.preload="2m"' --warm-up 3s` on a separate 32-core machine, at ccad130. Its host kept the first run's cores waiting for 306 s, and the others' for under 8.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Query p99, seconds 2 to 10 | 19.1 ms | 7.8 | 7.4 |
| Write p99, seconds 2 to 10 | 82 ms | 51 | 46 |
| Write p99, seconds 20 to 25 | 38 to 45 ms | 29 to 31 | 27 to 29 |
| Cores | 14.1 | 12.5 | 13.2 |
| One client's INSERTs a second: idle, and on the hot line | 311, 37 | 400, 65 | 416, 65 |
| Worst second's query p99: leader paused, and killed | 58, 60 ms | 75, 59 | 67, 43 |

Write p99 starts at about 80 ms and takes 15 s to settle. The cause was not looked for: a margin that shrinks slowly after the preload would explain it.

## Batching in a large cluster

On 89 one-core machines, Raft sent about 11 frames for each query of a cold range, as many as all other messages together. A holder there leads two or three ranges. Closing
ahead cost it three frames for each peer and tick, and that was too dear for most, so they closed on demand, at eight frames for each read and each write.

| Option | Frames a tick among three nodes that all lead | Verdict |
| --- | --- | --- |
| As before | 18, and 3 syncs a node | Kept for small clusters, where a frame carries many ranges and writes are promised 30 ms |
| Close at every second or third tick | Heartbeats fill the gaps | Built earlier; it remains for prompt ranges |
| A voter takes an entry as committed once it and the leader have synced it | 12 | Not built. It changes Raft's rule for a third of the frames |
| Close outside the log, by heartbeat | 18, and no syncs | Not built. The packets are the cost |
| Everything waits for the node's own tick: one sync, then one frame for each peer | 6, and 1 sync a node | Chosen |

An entry then takes up to two ticks to be known everywhere, so such a range has the full lead, and its writes are acknowledged after about 85 ms.

I first meant a range to become prompt again when its readers had to wait. But they wait most when the machines are short of CPU, which is the worst time to send three times
the frames. So it goes by the quickest round trip and sync, which load hardly changes.

## The rules in detail, as of 0.6.0

### Stamps and the lead

Closing ahead takes about 60 reads a second. If the leader's other ranges already send marks, it takes 6, or one in 10 s for a range that is written only by posts. The reads of an `UPDATE` or a short transaction never start a lead.
