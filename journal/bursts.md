# What made `untidy` slow

## The problem

With [doors](doors.md), the worst 10 s of `untidy` had a query p99 of 47 to 144 ms, and nobody knew why. Profiles could not say, since they show sums. So this time I took execution
traces of every node, and listed each stretch over a few milliseconds: a goroutine that ran without a pause, a system call, a wait for a lock or for a core, a collection.

| Suspect | What the traces showed |
| --- | --- |
| Locks that readers share with applying or checkpoints | Nothing. The few long waits were for locks whose holder had lost its core |
| Gateways that flush on round times | At the same moment of every second, each node spent 20 ms of CPU on posts and 55 on applying, on all its cores. Goroutines waited 4 to 9 ms for one. That is 3% of the time, so it decided p99 alone |
| Collections | 90 to 110 ms each, every few seconds, with every core busy |
| Collapsing [huge pages](huge-pages.md) | 4 to 15 ms a call, a twentieth of the time. `251b137` made it rare |
| A long `INSERT` | 15 to 20 ms to scan and 12 to take apart, with no yield |
| Syncs | 4 to 15 ms now and then, on all nodes at once, since they share a disk |

## Scattered gateways

[The last try](parallel-apply.md#scattered-gateways) concluded that page walks were the limit. A loop over 1 GiB says otherwise: a load that depends on the one before takes 394 ns, an independent one 15, and a prefetch 9.
The old code entered a group by ten dependent misses, and then prefetched 200 cache lines of it, for three readings.

`4a41fa0` decodes 320 runs at a time, follows each link of all their chains in one pass, and prefetches only what those runs use. Two bytes of hash for each name replace the binary search, and the name is then checked.

| | Before | After |
| --- | --- | --- |
| Applying's share of all CPU, `untidy --scale 0.5` on three nodes, one run each | 13.2% | 8.7% |
| Applying over decoding, in `flood`, whose gateways are tidy | 2.5 and 2.6 | 2.6 |
| `BenchmarkGateways -lines 80`, scattered, ns a reading | 516, 538 | 405, 427 |
| The same, tidy | 122, 153 | 165, 208 |

I expected tidy gateways to gain too, but in a cluster they are no quicker, and in the benchmark, whose caches are warmer, they are slower. With three chains there is little to overlap, and the passes cost instructions. Reading varints without branches was slower than the loop.

## Spreading the burst

Six nodes on 32 otherwise idle cores, `untidy --duration 32s --set 'writes.preload="3m"' --set 'outage.from="-170s"'`, single runs, in ms:

| | Query p99 | Worst 10 s | Acknowledgement p99 |
| --- | --- | --- | --- |
| Neither, while the host kept the cores waiting for 20 s | 18.3 | 25.9 | 78 |
| Applying on two goroutines at most | 11.6 | 13.1 | 60 |
| Live requests let in at 3 times their mean rate | 9.9 | 11.5 | 96 |
| Both, at 2.5 times | 9.2 | 9.9 | 114 |
| Neither, and no gateway on round times | 8.1 | 8.8 | 37 |
| **At 2.5 times alone (`f5db137`)**, two runs of a later commit | 10.7, 9.4 | 11.9, 10.3 | 113, 108 |

A second pair, on a busy host, could not tell the pace alone from both (15.1 and 15.7). A limit on applying also needs a way round jobs that wait for the disk, and with one goroutine `flood` lost 7%. It was never committed.

A fixed share of the cores would have capped a large fleet, so the pace follows the node's own mean. It costs the gateways of a burst about 50 ms more, and a sender that starts far above the mean needs a second for each doubling.

## A crowd of small posts

`scripts/bench-event round-flushes` brings each of six nodes 770 posts at the same instant. Query p99 in the worst 10 s was 251 ms, and a write's 362. `shoal.slow_statements` blamed the clock: Go reads the network only when
its run queue is empty, and the posts had filled that before they reached the pace. The scheduler's turns did not help, since there are as many as cores, and a node ran on two threads.

Now a post waits as soon as its first bytes are read. Four go on each time that some thread finds nothing else to do, and a long queue asks for more threads.
The load generator has the same trouble, and I first took its delay for the store's. So a separate `pgbench` asked beside it, at a fifth of the load, on three nodes and five cores. These are single runs, in ms:

| | `pgbench` p99 | The generator's query p99 | Write p99 |
| --- | --- | --- | --- |
| No wait | 11.3 | 25 | 106 |
| **Groups of four** | 7.3 | 37 | 125 |
| The same, always on all threads | 7.2 | 28 | 99 |
| One at a time | 6.9 | 23 | 118 |

At the full load, on 32 cores, it gave 38 and 228 ms, together with other changes. One at a time, with no pace, took writes to 418. Six further runs that were to part the causes fell on a starved host, and show nothing.
A post of 87 readings costs about 450 µs in all, so the target of 100 ms needs cheaper posts, such as one command for all that a beat brings for a range.

## Memory

Logs were half of the heap: 4.3 GB of 8.3. A column that is [catching up](doors.md#flat-out) gets a log three times as long, and keeps it until it is full, which takes 100 s at the live pace. The test looked at the whole log, and so took
most columns for catching up just after any load. Without longer logs, folding took twice the share of `flood`, so they stay. Now the last reading of each sensor must have come quickly and in a small piece. `untidy` fell from 11 GiB to 7.8,
together with other changes.

Most pointers that a collection follows are texts in cached rows, and two in five of those were the plant and the line. Tables now share such columns (`1dd2e4e`). Marking 3,800 made-up tables took 71 and 90 ms in place of 116 and 111.

## Flat out

On the same eight virtual cores, one program took 4.8 million readings a second and, ten minutes later, 2.4. It depends on what the host's other threads do, so only runs in turn can be compared: 2.84 for `754dfa4`, and then 3.26 and 3.74 for `2643ee6`.
The profile is flat: applying 31%, sorting and sending 15%, decoding 12%, and the rest of HTTP 15%. A second decoder for lines of one form might save 6%, and was not built.

## Idle sensors stay in memory

A replica cannot archive a silent sensor's blocks when it likes. A new replica takes its snapshot from one peer and its history from another, and would get those blocks from neither. So it must be a command, as [forgetting](storage-memory.md#freeing-sensors) is.
Even that leaves the last block, the newest time and the name, which are all that a flood of wrong names has. It was not built.
