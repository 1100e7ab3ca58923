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
