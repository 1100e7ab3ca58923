# The slowest percent of queries

## The problem

`veltra` took two thirds of 0.3.0's cores, but its p99 was 7.1 ms against 6.9. A profile of six nodes at the full load was flat: outside the kernel's waking of threads, no function had over 1.7%.

| Part, of 8.5 cores | Cores |
| --- | --- |
| Sessions, routing and merging | 1.5 |
| Fragments | 1.4 |
| Raft, applying and the log | 1.3 |
| Messages between nodes, and the clock | 1.2 |
| Allocating and collecting | 1.0 |
| Go's scheduler | 0.7 |
| HTTP; SQL sockets | 0.6 each |

## Where the slowest wait

A throw-away build logged four times for each statement. Around the 99th percentile they were 3.2 ms between batches, 1.7 for the clock, 1.0 in line and 1.8 to run, against 2.0, 0.3, 0.3 and 0.2 in the quicker half.
So no one step is slow. Most likely both of a node's threads are busy, here or at a keeper. I had suspected the collector, but leaving out every statement that met a collection moved p99 from 6.86 ms to 6.85.

## Options

Several switches were set at random every 730 ms in one cluster, and each one's effect was fitted. That gives every switch the whole run, and the same noise.
Figures are percent, one for each run of 50 s. Standard errors were about 2 for CPU, and 2.5 to 6 for p99. The last of three figures is from 32 idle cores.

| Switch | CPU | p99 | Outcome |
| --- | --- | --- | --- |
| A runner for every 8 statements that wait, or in the last run 6, in place of 16 | -4.5, +0.1, -1.4 | -12, -8, -6 | **Kept, at 6.** Going on to 5 or 3 gained a little more, near the noise |
| Pauses in two loops that run each second: the sweep of index pages, and the sealer's `measure` | -0.2, +2.1, -0.4 | -8, +2, -5 | Not kept, as the third run came after the release's figures were fixed. The sweep has since become rarer. A `cpu.Pacer` across the ranges of `measure` is still worth trying |
| Hedging after 2 ms in place of 4 | +0.9, +0.6, +3.1 | -4, -5, +2 | No |
| A third thread from 0.9 busy cores in place of 1.3 | +6.8 | +1 | No. I had expected most of it |
| Runners read the network every 0.3 ms | +4.2 | +1 | No |
| All nodes read their clients at the same instants, so that a keeper wakes once for all | +8.9; at a fifth of the load -0.4 | +10; +7 | No |

**A profile-guided build gained nothing again**, even with profiles of this very workload at two rates, which is its best case. With two nodes of each build in one cluster, both ways round, it took 1.80 and 1.82 cores against 1.78 and 1.81.
It rebuilds every dependency, which took over eight minutes of CPU.

Halving the room between collections, to save memory, took the collector from 0.48 cores to 0.75, and memory from 7.0 GiB to 6.2. That is one run each.

## The peak

I looked for one bottleneck, since six nodes on 22 cores had done no better than three on 11, and found none. Overloaded, the busiest node had 1.06 to 1.12 times the mean, and no lock showed in a node or in the generator.
The two cases also differ: three nodes each hold every range, and had half the writes, while six send a quarter of their reads to a peer.
The generator takes a third as many cores as the store, so one 32-core machine could not offer and answer 200,000 queries a second.

The one new run on 32 cores reached 67,000. Its host withheld about four cores, so it shows no more than that.

## A flood's first second

At half the load it had a p99 of 65 ms, and the next ones 12 to 15. A shortage of CPU ended after 2.3 s. Both still miss their targets.

Then 24 short floods, each of a new shape, met one cluster with three switches: costly tasks give way five times as long; the ration starts at 2 ms of work and at a third of the cores; and all threads stay on.
None showed. The first dozen floods had about 30 to 100 ms and the later ones mostly 17 to 35, whatever the switches. The waits were in every step alike, as on a full machine.

In a profile of the first floods, a tenth of the CPU went to fetching fresh pages for the growing heap. Two thirds of the garbage was from growing the slices of percentiles, by a quarter or a half at a time.
Short slices now double. That was not measured by itself, since both later runs at full size met a starved host.

## Two refusals at a load average of 110

Torture's `standing` had once got `53000` in a drain, and `sealed` a refusal after 2.48 s. Their logs were gone.
On eight cores of its own, `standing` passed with the same seed, 84211. With seed 51 it had no violation in six laps, and was then cut off by a time limit. Those runs had five drains, and no `53000` at all. I did not run `sealed`.

I also suspected that taking turns costs a starved node more than its share. Beside eight spinning processes on two cores, a query of 68 to 93 ms took 200 to 303. Release 0.3.0 took 218 to 267.
So both look like the known issue of a cluster that is far short of CPU. That is not proved.
