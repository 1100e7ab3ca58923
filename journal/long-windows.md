# Dashboards that look back an hour

> **Partly replaced.** History has left Pebble for [segments](segments.md), and long windows read their [summaries](summaries.md).

## The problem

Every figure so far came from windows of ten minutes, which memory holds. We ran `veltra` with windows of one hour, to see
what an ordinary other dashboard would meet. At a fifth of the fleet it looked fine, with a p99 of 5 ms once warm. At two
fifths it collapsed: 108,000 of 640,000 queries failed, on 15 cores.

The first guess was the hot line, whose read replicas held no history. The profile showed the cold lines instead. A fifth of the
queries go there, about 1,000 whole lines a second, and each sensor that is not cached costs a Pebble seek of 8 µs: 12 ms a line.

The cache of archived blocks had been built for one hot line. It had 65,536 places, found by a sensor's number, and filled one
miss in four. A node held 96,000 vibration sensors, so they evicted each other, and the hot line's too.

## Options

| Option | Verdict |
| --- | --- |
| Keep an hour of every sensor in memory | Reasoned: 2 GiB more a node, for all five sensors, when one is read in bulk |
| Put neighbouring devices side by side on disk | Reasoned: the real cure for a cold read. But a split would then cut through stored values, and replicas would have to agree on groups |
| More places in the same table | Reasoned: at a quarter full, a fifth of the sensors would still share a place, and miss for ever |
| **A set of runs for each column, evicted by use** | Built. Nothing collides, a line's runs are found side by side, and the budget follows the node's cores |

A read of many devices now fills the cache at once, since it is the costly kind. A read of one device fills it at one miss in 16:
those touch all five sensors of every device in turn, and would flush it.

## Results

Six nodes on 18 cores of a shared machine, 20,000 queries a second, a jump every 8 or 10 s, one run each.

| Windows, fleet | | Failed | p99 in the worst 10 s | Cores |
| --- | --- | --- | --- | --- |
| 1 h, 0.4 | Before | 108,404 | | 15.4 |
| 1 h, 0.4 | After | 0 | 7.9 ms | 8.5 |
| 4 h, 0.1 | After | 2, and 12,741 in the warm-up | 7.7 ms | 9.1 |
| 1 h, whole | After | 0 | 3.9 s, then 8 to 53 ms a second | 12.7 |

The last two show what is left. A cluster that meets the whole load with a cold cache falls behind until it is warm. For the
whole fleet that took 17 s, while Pebble was still compacting the 1.9 billion readings that had just been loaded.
