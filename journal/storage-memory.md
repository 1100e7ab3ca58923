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
