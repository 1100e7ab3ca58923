# History: the same blocks on every replica

> **This design is gone.** [Segments](segments.md) replaced history in Pebble, which remains only for [the migration](one-migration.md).

## The problem

History has to survive crashes between saves, be copied to new replicas in the background, be left
alone by splits, and expire. Each of those is hard if replicas cut a sensor's readings into blocks at
different places, because then blocks overlap.

## The decision

I first planned to cut a block whenever a fold or save happened, and to let readers skip overlaps.
That fails on paper: with one block nested in another, neither key order (by first or by last time)
lets a single seek find the block that covers a time.

So where a block ends is a function of the sensor's readings alone. A block is then a fact, and writing
it twice, early, or from a peer is harmless:

- Blocks go to Pebble as they age, outside any save's atomic batch. Replay writes the same keys again.
- A replica that fell behind lists hashes of the keys that it has, and the peer sends the rest. In
  the test, catching up on 1,000 readings over 500,000 takes under 5 KB.
- One catch: replicas *fold* at different moments, so a block that one has archived may still be in
  another's memory. Before a peer serves history, it archives what a fold would.

Keys are table, 19-hour partition, device, sensor, time. With the device inside the key, a split
touches nothing. With the partition in front, retention is one range deletion, and compaction leaves
past days alone (reasoned, not measured).

## Long windows

A line's last 24 hours (1,500 devices, 211,000 blocks) had to take under 100 ms. `BenchmarkDay`, on a
shared 32-core machine with the files in the page cache:

| Version | Time | Commit |
| --- | --- | --- |
| A summary in each block | 96 to 107 ms | |
| The same, with the devices shared among four goroutines | 78 to 92 ms | `aeb1246` |
| Rollups of 2.5 hours, on one goroutine | 34 ms | `db09bef` |

I had expected the summaries to be enough. But they lie in the same values as the readings, and 62% of
the time went on loading Pebble's blocks. I then expected four goroutines to take a quarter of the time.
The mutex profile showed them queueing on Pebble's block cache: 4.1 s of waiting in a 5.7 s run.

Rollups avoid the loading. They cost 79 bytes of heap a sensor. Building them in the writer, from blocks
read back, would cost no memory, but would be wrong on a replica that is still pulling history.

What remains is a few seeks a device, each of which loads one Pebble block. Run side by side, blocks of 4, 8
and 16 KiB gave 28, 26 and 39 ms for the day, and 8.6, 6.6 and 5.8 ms for the last hour. I took 8. With 16,
the same query through SQL on a three-node cluster took 33 to 127 ms, on a machine with a load average of 80.

## Rollups that end on the hour

One sensor's 30 days in hourly buckets took 2.4 ms from block summaries, and we took the target of 10 ms for met. That
store had 80 sensors. Among 15,000, with 19 GB on one node, p50 was 11 ms and p99 20. Three quarters of it was Pebble: a
month is 38 partitions, so 38 seeks, each of which may open a file and load its index, and then 1.3 MB in reads of 8 KiB.

| Tried | Result |
| --- | --- |
| Files four times as large, with index blocks an eighth the size | No change at 8 GB (2.6 ms both ways), where all files stay open |
| A second, hourly level beside the rollups of 2.5 hours | Not built: another summary in memory for every sensor |
| End each rollup on the hour, in the middle of a block | Chosen |

| One run each, side by side | 2.5 hours, ending with a block | On the hour |
| --- | --- | --- |
| `BenchmarkMonth/hourly` | 1.85 ms | 0.17 ms |
| `BenchmarkMonth/daily`, which had needed blocks at every midnight | 0.37 ms | 0.17 ms |
| `BenchmarkDay/sum`, which now reads 24 rollups a device and not 9 | 18.5 ms | 22.8 ms |

The obvious key for such a rollup, its own last time, would have been a bug. A replica that catches up asks for what ends at or after
its oldest block in memory, so it would miss a rollup that ends inside that block, and readers trust rollups to adjoin. A rollup
keeps the key time of the block that ended it.

## The half hour that fell off a cliff

Timed through SQL, a line's mean took 93 µs over 10 minutes and 1,380 µs over 30: every device past the 15.5 minutes in
memory costs a seek. Grafana's usual ranges are 30 minutes to 6 hours.

- Keeping an hour in memory needs about 1.5 KB more a sensor, or 11 GB over six nodes (arithmetic).
- A larger Pebble cache would not help: those figures already had the files in memory.
- **Keep copies of the archived blocks of the sensors that are asked for** (89b73e5). Blocks are facts, so the cache needs no
  invalidation. An entry covers a window, and is read again when the archive grows past it. It holds data and not answers, so it
  serves any window and any aggregate.

| A line of 1,500 devices, repeated | Before | After |
| --- | --- | --- |
| 30 minutes | 1.4 ms | 0.22 to 0.45 ms |
| 1 hour | 2.6 ms | 0.25 to 0.42 ms |
| A shift | 16 ms (6 hours) | 1.0 to 1.3 ms (8 hours) |
| 24 hours | not timed | 22 to 27 ms, from rollups |

That is `BenchmarkLongWindows`, with files in memory, on a busy machine. At first the shift gained nothing, because windows
over five hours took rollups and so never reached the cache. The reader now guesses from one block whether the window would fit.
The cache holds about 55 lines' hour of one sensor, or five lines' shift. Past that, reads cost what they did before, and a quarter of
them also copy; a cold shift reads blocks where it used to read rollups. Those cases were not timed.

`veltra` with 47-minute windows, on three nodes at scale 0.025 and 1,500 queries/s, gave no wrong answer and a p99 of 12 ms
(`plant`: 39 ms). That run had priority on the machine. An earlier one without it, at a load of 160, timed out on most queries: its
nodes got 0.8 cores between them, where this one used 1.75.

## Compression

[docs/storage.md](../docs/internals/storage.md#compression) has the figures. At first, a block with one value that was
not a short decimal fell back to raw bits, and NAB took 6.95 bytes a reading: its file has values such as
`74.93588199999998`. Those are decimals that arithmetic left a unit or two in the last place away, and any
gateway that multiplies a register by 0.1 makes them.

The usual cure is a list of exceptions, but here they are common, and every sum would need a second case.
Instead, such a block adds three bits of correction to each integer, and is summed by decoding, as raw blocks
are. NAB fell to 4.85 bytes. A single NaN or negative zero still sends its block to raw bits.
