# Recent readings: one compressed tile for 128 devices

## The problem

Six nodes get 16 GiB, and each holds 1.2 million sensors. Fifteen minutes of one sensor is 190
readings, or 3 KB raw, so raw arrays alone would take 22 GB. The line query must sum an arbitrary
window for 1,500 devices, 4,000 times a second, while 250,000 readings a second arrive one to a
device. Readers must also see exactly one stamp, without waiting for the writer.

## Options

Only the last was built. The others were rejected on arithmetic.

| Option | Why not |
| --- | --- |
| A ring of 32-bit times and `float64` values for each sensor | 2.3 KB a sensor |
| Summaries for each minute, beside compressed readings | About 2.7 more bytes a reading, to spare a sum that is only part of the 43 ns below |
| Delta or XOR coding | Half of a block must be decoded in sequence to reach a window's edge |
| A lock for each group, with memory outside the Go heap | A writer that is descheduled holds up readers for milliseconds, and freeing needs reference counts |
| A raw log in front of an immutable tile of bit-packed blocks | Chosen |

The log is in stamp order, so a snapshot is a prefix of it, and a reader needs one pointer and one
length. When a fold moves readings into the tile, it keeps their stamps as about five bytes each until
no reader can be below them. A reader turns those into a newest visible time for each device. That
works wherever the readings lie by then, so a fold never waits for old snapshots.

Residuals have a fixed width, so one 8-byte load holds four values, and they are added two lanes at
a time. Decimal values are integers, so the longer side of an edge is the block's total less the
shorter side, exactly.

## Measurements

`BenchmarkLive`, on a 32-core EPYC that other jobs were using, so trust ratios. Times are for a device.

| | 120,000 sensors | 1.2 million |
| --- | --- | --- |
| Count and sum of 10 minutes, one line again and again | 43 ns | 63 ns |
| The same, lines and sensors in turn | 155 ns | 204 ns |
| With extremes or spread | 97 to 167 ns | 134 to 150 ns |
| Heap for a sensor | 1,127 B | 1,111 B |

The aim was under 1 KB. Keeping 15.5 minutes and not 12 costs about 130 bytes (by arithmetic), and
the unfinished rollup was measured at 79. I kept both: "last 15 minutes" is a common dashboard
window, and a window that reaches the disk costs 0.7 to 5 µs a device.

## Applying

The first version took 280 ns a reading, where I had guessed 100. The profile showed:

1. Half was folding, most of it decoding and encoding each open block again to add seven readings.
   Now a fold appends to the packed bits when the new readings fit the block's line and width. Encoding
   leaves equal room above and below, to make that likely.
2. The log was copied to grow just before each fold threw it away. It now folds one command earlier.
3. Decoding the command took 28 ns a reading through `wire.Reader`, and takes 12 with a plain index.

Together, run alternately on 360,000 sensors: 311 and 270 ns before, 207 and 211 after. Bulk loads took
51 to 56 ns a reading before these changes. Most of what is left is cache misses.

## Under the real workload

Two 20-second profiles of all six nodes, with `veltra` at half scale. The machine was busy with other work,
and differently so each time, so only the large changes mean much. Figures are CPU seconds.

| | Before | After | Change |
| --- | --- | --- | --- |
| Summaries | 11.4 | 10.3 | Touch each device's edge block first, in a loop of independent loads |
| Applying | 9.3 | 6.9 | Lend full logs a spare buffer, and keep sizes beside the writer's other fields |
| Getting rows | 5.6 | 1.7 | Patch cached rows (see [storage-checkpoints.md](storage-checkpoints.md)) |

Applying cost about 550 ns a reading there, against 210 in the benchmark, and the search for a window's edge
was the hottest function outside the kernel. Both are cache misses: with six processes on shared cores, even
the hot line is rarely in the nearest caches. That decided the touching loop. In the benchmark it is a draw:
it takes a cold device from 165 to 129 ns, and a hot one from 50 to 61.

The same run had more bytes in the Raft log than in the store (2.0 against 1.7 GiB). Commands now carry
decimals as integers and times in milliseconds, which makes a live reading 10.6 bytes in place of about 17.
The log fell to 0.9 GiB.

## Digests

They have since given way to [an index by time](time-index.md), and [huge pages](huge-pages.md) proved to help after all.

With the rest of a query made cheaper, summaries were a tenth of the store's CPU, at about 100 ns a device. The profile
was all loads: headers, then times to find the edge, then values, in a different place for each device.

| Option | Result |
| --- | --- |
| Huge pages for the heap, tried by switching them on for the whole machine | 3.28 against 3.16 cores, one run each, and summaries no quicker. Not built |
| Running totals for every 30 s, kept in the tile | Not built. The edge is still in each device's block, and every sensor pays in memory |
| Keep answers | Not built. No two queries have the same window |
| Rearrange a busy tile for the windows that start in one slice of time (`70f9408`) | Chosen |

`BenchmarkLive` on a quiet 8-core machine, in ns a device:

| | Before | With digests |
| --- | --- | --- |
| Count and sum, one line again and again | 43 | 8 |
| The same, lines and sensors in turn | 81 | 48 |
| With spread, with extremes | 103, 107 | 38, 33 |
| Count and sum of 30 minutes | 122 | 8 |

I expected that to take two thirds off summaries under `veltra`. It took a sixth: 3.9 to 3.25 CPU seconds in 15, at half
scale. A miss on those machines costs 200 to 300 ns, and what was left was short chains of them: group, layout, column,
version, log. A query of one device walked five such chains, one after another.

So `3a0e348` prefetches. After a scan's first group it walks the next 16 groups' chains side by side, and after a device's
second sensor those of its others. An append loads its group's names and newest times at once. Go offers no prefetch, so
that is ten lines of assembly for each of two processors. At full scale, one run each, all scanning fell from 17.4 to 15.9 s
of 58. In the benchmark, with 480,000 sensors and six copies running, applying fell from 157 to 128 ns a reading.

About a fifth of applying is blocks that are encoded again because a new reading did not fit their width. One spare bit on
each time and value of an open block gave 118 ns, for 14 more bytes a sensor in memory and in every checkpoint. That is under
1% of the store's CPU, so I left it out.

## Freeing sensors

A fleet whose names change grew for ever. I first meant each replica to drop a sensor when it liked, once its readings had
expired. The order of readings allows that: whatever the sensor would have refused as late has expired too. But a sensor
that comes back would start a new block on one replica and extend an old one on another, and [history](storage-history.md)
rests on all replicas cutting alike. So forgetting is a command, which each leader sends at every step of expiry. One command for
a range of 75,000 sensors held up the applier for 56 ms when every group lost a device, so each now covers eight groups.

Devices are different. One with no sensor and no row is the same as none, so each replica may drop them by itself. It waits until
the row's key is gone from the disk, and not only dead. Otherwise a device that came back on another shelf would have two
keys for one row, and a snapshot, which puts all rows on one shelf, could let the dead one win.

With no retention nothing can be forgotten. Moving silent sensors to the disk would need an index of them that every
scan of history and every append of an unknown name consults. That is not built.

## Uneven fleets

`BenchmarkUneven`, on the same busy machine:

| Fleet | Heap for a sensor | Apply a reading | Sum a sensor |
| --- | --- | --- | --- |
| A line of 100,000 devices | 790 B | 155 ns | 210 ns |
| Lines of 5 devices | 1,030 B | 315 ns | 500 ns |
| 10,000 sensors on a device | 1,000 B | 810 ns | 440 ns |
| No sensor name shared | 1,980 B | 1,010 ns | 1,520 ns |
| 100 Hz (12,500 readings summed) | 72 KB, with the writer's scratch | 82 ns | 1,590 ns |
| Once a day (125 days summed, partly on disk) | 520 B | 167 ns | 17 µs |

A group costs devices times sensor names, so one whose devices share few names is split until that product
is small.

## The rules in detail, as of 0.6.0

### Sizing and limits

| What | Amount |
| --- | --- |
| Checkpoints of such a sensor | 0.7 to 1.5 KB on disk, and about 7 bytes written for each reading. A start loads them in 1 to 10 µs |
| An idle sensor in memory | About 140 bytes, or 1.9 KB if no neighbour shares its name |
| A segment that a node names and holds | 300 bytes of heap, 80 in a snapshot, and 15 µs at a start. A line has one a day |

| What | Amount |
| --- | --- |
| Tombstones that readers have decoded | About 250 bytes a sensor and 40 a tombstone, in a cache of a tenth of the node's memory, up to 256 MiB |

| What | Amount |
| --- | --- |
| Pebble's block cache | 3% of the node's memory, up to 64 MiB |
| Cache of sensors' newest sealed readings | A tenth of the node's [memory](../docs/operate/isolation.md#memory), and at least 128 MiB. One sensor may have 32 KiB, or a sixty-fourth of the cache for its last two hours |
| Index by time | As much as that cache. Where it is complete, 6 to 12 bytes a reading of three decimals, and about twice that at full precision |
| Indexes and summaries of segments | One and a half times that cache. A day of one sensor name takes 0.2 KB a device, and 0.1 more for each hour that is read |

A window that reaches further back than memory does costs about 3 µs a sensor for each edge in a segment that no sheet has, in place of 0.1. Once such reads have cost as much as caching would, its readings and those after it are cached. An hour then takes 1.6 KB and 0.2 µs a sensor, and eight hours 0.8 µs. A window that starts
earlier does not fit, for a sensor that reports every 4.8 s. From the index, a summary costs 0.02 to 0.05 µs a sensor, whatever the window.

Where the kernel gives transparent huge pages on request, as most do, a node keeps up to 16 MiB of them ready for its heap to grow into.
In a virtual machine, that spares queries a fifth of their CPU.
