# Tight cores: idle time, short lines, floods of rows and refusals

This follows [Three new plants on tight cores](three-new-plants.md). The target is a p99 of 25 ms in the worst 10 s, on nodes with a third more cores than the mean needs.
**It is met only where a change also freed the cores. No run at three quarters of the cores met it.** No answer was wrong.

Unless stated, three nodes had a core each, and the load had two. The machine was shared, and the same work took up to twice as long from one minute to the next.
Each figure is one run with seed 1, so trust only large ratios. The old program is `e40e609f`. Times are in ms.

## Where the time went

`perf` sampled the nodes 997 times a second. A *spell* is 40 ms or more in which a node's core was full. Slow statements' own waits were nearly all for a core.

| Workload | Busy | Time in spells | Largest parts of a core in spells, % | So |
| --- | --- | --- | --- | --- |
| `shift-review`, cold, with the CPU cap, seconds behind | 66% | 15% | Scans 41, building pages 13 | Waiting, for nothing |
| `water-networks` | 86% | 50% | Scans 42, nearly all of three queries of a plant | Busy |
| `quality-hold` | 85% | 48% | Scans 31, statements 28, seals 10 | Busy. Outside the kernel no function had 2% |
| `wind-parks` | 88% | 63% | Scans 39, statements 33, of which writing results is 10 | The same |
| `cold-stores`, cold | 93% | 82% | Scans 55, mostly one chart; building pages 8 | Busy |
| `cell-formation` | 61% | 19% | Scans 37, building timelines 10 | Jumps |
| A flood of rows | 87% | 71% | Applying 39, collections 11 | Unpaced work |

## Results

| Workload and scale | Worst 10 s before | Now | Cores before; now |
| --- | --- | --- | --- |
| `water-networks`, 0.34 | 305. Its first run ever fell to no answers on 1.4 cores | **10.8** | 2.07; 1.17 |
| `cell-formation`, 0.34 | 510 in its first run ever; 127 with only the first change below | **10.8** | 1.65 in the latter; 1.0 |
| `paper-mills`, 0.5 at 7,000 queries a second | 41 in its first run ever, at 0.34 | 12.4 | ; 0.96 |
| `wind-parks`, 0.75 | 565 at full size with no cap | 31.5 | ; 1.88 |
| `quality-hold`, 0.9 | 213 | 141 and 336; 90 at full size in a quicker minute | 2.09; 2.0 to 2.2 |
| `cold-stores`, 0.34 at 5,500 a second, which is 2.7 times its rate | 19,447 failed | 8,770 failed, before the last change below | 2.46; 2.94 |

## What each change gained

| Change | By itself |
| --- | --- |
| The CPU cap binds only while other processes use a quarter of the cores and under an eighth are idle. A lone user's backlog of costly queries takes every core | Cold `shift-review` used 90% of the cores in place of 66%. It was 2 s behind with none failed, against 5 s and 3,035, but had three fifths as many lines |
| Background tasks stand still for up to 5 s while statements wait. Seals that a backlog has left behind no longer compete as a user | Seals' share in `quality-hold`'s spells fell from 9.7% to 7.0. The 5 s are probably used up while the caches are cold |
| A plant's cells are drained once, and not for each line | 110 lines of six devices: a chart from 1,899 µs to 1,485, and a join from 1,425 to 903. A query that it cannot affect fell by a fifth too, so much of that is noise |
| **A plant's short lines are read as one**, with the line in the class if the plan shows it. They then get timelines, fronts and totals | The same two took 674 and 561, and a figure by line 430 in place of 1,186. A third of that was the first builds. The node fell from 0.61 cores to 0.39 |
| A read builds up to 32 bucket pages of readings that it would sum up anyway, and old pages in memory are long | A cold chart of two days from 4,250 µs to 1,840 over its first 9 s, side by side |
| A hot line reads from the index what seals have yet to reach | The same chart while seals lag: from 4,400 µs to 3,150 |
| `ORDER BY device LIMIT` stops early in a line. A `FILTER` on values shares each device's summary. The epoch of a difference makes no intervals. A timeline's build yields. A flush of Pebble lets the network be read | Not measured apart. The first three had been 5, 7 and 2% of their workloads' CPU |
| **Commits of over 128 rows are paced** | Beside a load of work orders, a second's p99 went from 270 to 2,000 to 9 to 56, with two seconds of 200 during a save. The load went at under half its speed |

A flood of 1.6 million readings a second left most seconds at 14 to 37, and two at 105 and 113. Those had a flush or a collection.

`scripts/bench-event costly-queries` at a fifth, on five shared cores, had 240, 103 and 232 before, 229 with no cap at all, and 250 and 137 now. A further run was starved throughout.
So the cap's worth shows only on a larger machine, and it was kept for that. `backlogs` at 0.15 had 14.3 before and 12.9 now.
Five careless loads were alike, except that `LargeCommits` had 24 before and 49 now, in one run each. The fleet's top 20 of 120,000 devices takes about 10 ms, and 59 at first.

## Overload

One node on one core answers about 16,000 queries a second, at 62 µs each. **At 2.5 times that it answers under a fifth of its peak, where the target is 80%.** It is normal again within a second or two.

| Part of a refusal, on 4,000 connections | µs |
| --- | --- |
| The kernel: `epoll`, the read, and the write with the client's wake-up | 10 to 12 |
| The node, before | About 9 |
| The node, now that the usual request is refused as it lies in the input | About 7 |

That took the answers at 38,000 to 41,000 offered from about 2,450 a second to between 2,600 and 2,900. I had expected twice as many. What is left is cache misses on each connection, in a dozen places.
The target needs a refusal of 7 µs in all. With only the kernel's part, under half of the peak would be left, also because an answer costs 80 µs or more at so low a rate.

A small pool still hides its queue. It could be told from `pgbench` by connections that used to pause and no longer do. But so would a batch job that borrows an application's pool, which would then be refused. That was not built.

## What did not pay

| Idea | Result |
| --- | --- |
| No index for groups of under 12 devices | No quicker |
| Cutting a line's totals at each group's newest seal | No gain. After a load the slots of one group differ too |
| [Rarer collections on a busy node](attempts/rarer-collections-on-tight-cores.patch) | A collection takes 30% of a core for 110 to 400 ms, and about half of the slow seconds had one. But the patch left their number at 43, and I did not find out why |
| I took `quality-hold`'s tail for the queueing of pages of 16 panels | With single queries it had 108. Its slow seconds are the first ten after the load, and the jumps |
| Folding the timetable of refusals, the turnstile and the write queues into `Admit` | Not done. By reading, each bounds something that the line's gate does not see, such as refusals by other nodes |

## Collections and upkeep, in 0.7.0

**The target is still missed.** I laid `perf`'s samples of each node beside the times of its slow queries. In `quality-hold` on a shared machine, the slowest 2% met collections for 8% of their time, page faults for 7, and seals and saves for 12.

| Seen | Change | By itself |
| --- | --- | --- |
| A node marked for 3% of the time, every 4 s. Less garbage would not have helped, since the room for it followed its rate | With one or two cores, garbage may take a sixteenth of the memory budget, up to 256 MiB | A collection every 8 s. The earlier attempt probably counted those of the preload, which do not change |
| A quarter of all garbage was a save's five lists, grown step by step for each save | They are sized once, and kept while saves follow each other | 58 allocations in place of 142 for a large column |
| Background work took turns of up to 4 ms while it was to stand still, and went on during marking | It stands still from a line of 8 ms, and while a node with queues marks. Its turns are then short | With the two above, collections and faults fell from 15% of the slowest queries' time to 5, in one run each |
| The allowance needs five to nine probes to shrink, and until then upkeep takes a third of a lone core | A background task rests at once while statements wait for the last core | Not measured apart |
| After a load, the sealer visited every column ten times a second: 3% of a core in `solar-farms` | Until its backlog presses, it rests up to 200 times as long as that took | Not measured apart |

Six clusters ran side by side on 32 quiet cores, for 20 s with seed 1. The first two rows were three runs in turn. The others had old and new side by side, under `perf`.

| Workload and scale | Cores | Worst 10 s before | Now | p99 before; now |
| --- | --- | --- | --- | --- |
| `wind-parks`, 0.75 | 1.8 | 38, 38, 37 | 32, 32, 44 | 29, 38, 33; 30, 23, 27 |
| `solar-farms`, 0.15 at 4,500 queries a second | 1.7 | 210, 131, 264 | 117, 140, 246 | 202, 120, 250; 96, 130, 224 |
| `data-halls`, 0.5 | 2.2 | 152 | 60 | 95; 53 |
| `quality-hold`, 0.9 | 2.55 | 635 | 1,130 | 602; 1,114. Within the node, 56; 50 |
| Those two while the host withheld two cores | 2.5 | 2,523; 75,160 failed | 2,327; 53,129 failed | |

So the ranges overlap, and only `data-halls` looks like a clear gain, in one run. `quality-hold` was 85% busy, and its queries waited in the generator for connections.
The three nodes of the first two rows took 0.1 to 0.2 GiB more, of 1.75. Four more workloads in those runs, and `rolling-mills` in the others, were cut off by my time limits before they reported.

### What stands in the way

- **Marking.** In `data-halls`, the four largest spells were collections, and had 1,380 of the 2,210 queries of over 20 ms. Go gives its marker a quarter of a lone core for 250 ms, and has no way to make it wait. Three more spells were Pebble's, with 270.
- **`solar-farms` asks for more than the cores.** Every ten seconds, one has 2.35 times the mean rate of queries and four seconds' writes. Nodes that are three quarters busy would need 175% of their cores for it.
- **The queries themselves.** In `quality-hold`'s spells, statements and scans had 50 to 65% of the core, and upkeep under 15. A third of a statement is the kernel's sending of its answer.

[Putting a cached column's texts in one object with no pointers](attempts/texts-that-need-no-marking.patch) cut marking by a quarter at most, in one pair of runs whose stolen time differed by as much. That is not worth unsafe code.
