# What the fixes of 0.7.0 cost the main job

**The question.** Several fixes lie on the main job's path: a second round for a write while a voter is slow, a new command for every post, and the look at the ledger for a join's shared side. Did they slow it?

**The method.** Six nodes on a quiet machine with 32 cores, `veltra` at full size for 25 s, as in [Performance](../docs/reference/performance.md). The two programs ran in turn, and both got the load generator of 0.6.0. The new one had nearly all the fixes, but not those that their last readers led to. No query failed, and no answer was wrong.

| Measure | 0.6.0 | With the fixes |
| --- | --- | --- |
| Query p50, ms | 2.62, 2.50, 2.51 | 2.59, 2.59, 2.53 |
| Query p99 in the worst 10 s | 7.3, 6.6, 7.0 | 7.6, 7.7, 6.9 |
| The same in the worst second | 10.9, 9.6, 12.2 | 9.3, 13.8, 10.6 |
| Write acknowledgement p99 | 21.1, 19.6, 19.6 | 21.1, 20.9, 20.4 |
| Cores, all nodes | 7.4, 6.3, 6.4 | 6.9, 6.8, 6.3 |

The median of the worst 10 s is 9% higher, and just above the range of 0.6.0. The ranges overlap, so three runs cannot tell that from noise.

## After the last fixes

The same method compared 0.6.0 (`abc7f2a0`) with `6ae49736`, which also has the changes to large writes, zones, overload, the clock and background work. The columns are in the order of the runs, and there were no others.
Each run kept up with 20,000 queries and 500,000 readings a second. No query failed, and no answer was wrong. The host's other tenants took under a tenth of a core.

| Measure | 0.6.0 | 0.7.0 | 0.6.0 | 0.7.0 | 0.6.0 | 0.7.0 |
| --- | --- | --- | --- | --- | --- | --- |
| Query p50, ms | 2.61 | 2.66 | 2.58 | 2.62 | 2.64 | 2.53 |
| Query p99 | 7.26 | 7.39 | 7.33 | 7.42 | 7.30 | 6.85 |
| Query p99.9 | 12.0 | 11.8 | 12.4 | 12.2 | 14.1 | 10.6 |
| The slowest query | 27.3 | 24.6 | 27.8 | 28.9 | 38.7 | 25.1 |
| Query p99 in the worst 10 s | 7.46 | 7.74 | 7.62 | 8.03 | 7.46 | 6.94 |
| The same in the worst second | 10.9 | 9.66 | 12.0 | 12.5 | 15.7 | 9.22 |
| Write acknowledgement p99 | 20.9 | 21.1 | 21.2 | 21.0 | 20.7 | 19.8 |
| Cores, all nodes | 6.87 | 7.62 | 7.10 | 7.50 | 7.17 | 6.45 |
| GiB, all nodes | 5.31 | 5.44 | 5.32 | 5.30 | 5.35 | 5.31 |
| The generator's cores | 3.22 | 3.40 | 3.33 | 3.44 | 3.36 | 3.05 |
| The nodes' cores for each of the generator's | 2.13 | 2.24 | 2.13 | 2.18 | 2.13 | 2.11 |

0.7.0's median is 4% higher in the worst 10 s and 6% higher in cores, and both lie above 0.6.0's range. Its third run is the best of the six, and its means are 1% and 2% higher.
The generator was one program with one load, and its cores rose and fell with the nodes'. So part of the spread is probably the machine's speed. Counted against the generator, 0.7.0's median takes 2% more cores.

Three runs neither show a cost of a few percent nor rule it out. The median of the worst 10 s was the higher one in both comparisons on this page. No commit was timed by itself here.
The first to try would be `8e487a6c` and `b34c229d`, which change when background work runs, and were tuned on tight cores.

## After the fixes at the limits

The same method, with `887d2291`. 0.6.0 ran first in each pair. No query failed, and no answer was wrong.

| Measure | 0.6.0 | 0.7.0 |
| --- | --- | --- |
| Query p50, ms | 2.59, 2.53, 2.50, 2.58 | 2.66, 2.64, 2.51, 2.56 |
| Query p99 in the worst 10 s | 7.49, 7.01, 6.75, 7.23 | 7.94, 7.65, 6.85, 7.55 |
| The same in the worst second | 11.8, 9.5, 10.8, 9.9 | 14.1, 9.5, 8.5, 11.8 |
| Write acknowledgement p99 | 21.0, 19.8, 19.3, 20.2 | 21.2, 21.0, 19.8, 20.5 |
| Cores, all nodes | 7.05, 6.25, 6.10, 6.77 | 8.05, 7.08, 6.28, 6.78 |

The worst 10 s are higher in all four pairs, by 7% in the median. That is the third comparison to point the same way, after 9% and 4%, so it is probably real, and probably came with the first fixes. Its cause has not been traced.
The generator, which is the same program in both, also took more CPU in each of 0.7.0's runs, so the host or the order of the runs may have a part.

## A follower at full rate

One run on the same kind of machine had six nodes, all of `veltra`'s readings and queries, and `shoal backup --follow`.

| When | The follower's lag |
| --- | --- |
| Steady | 0.6 to 1.7 s |
| After its first backup | From 27 s to 1 s, in 1.1 s |
| After a stop of 30 s, which `shoal status` showed | From 30 s to 2 s, in 1.9 s |
| With a node killed, and as it returned | At most 2.5 s |
| With a node paused | At most 3.4 s |

The last moment had 68 million readings. `verify` took 126 s, and its restore into one node 153 s. The copy's count, extremes and sums of times and values equalled the cluster's.
The load was ended by a signal, so its own audit did not run.

`scripts/bench-followed --set 'writes.preload="1m"'` then ran once on `d503398e`, to its end. A node was killed for 4 s and another paused for 4 s, with clients that retry. The audit was clean, and no query failed or was wrong.
The follower had the load's end 1.1 s after it. Its last moment, with 66.9 million readings, was restored into three nodes in 72 s. Each line's count, extremes and sums, and all 1.4 million rows, equalled the cluster's.
The p99 was 43 ms in the worst 10 s and 70 in the worst second, on 10.2 cores. The host withheld about an eighth as much time as the run used, so those are no clean figures.
