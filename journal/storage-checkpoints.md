# Checkpoints in flat files, and rows on shelves

## The problem

The Raft log can be truncated only up to a state that is on disk, and a restarted node needs its last
15 minutes in memory again at once. That is 0.9 GB for 1.2 million sensors, all of which change every
few seconds.

## Options

Only the last was built. The others' figures are estimates.

| Option | Why not |
| --- | --- |
| Write blocks as they end, and load the recent ones from history at start | One sensor's day is about 33 KB, so 1.2 million seeks would read a whole 40 GB partition |
| Fill memory lazily | For a quarter of an hour, every line query on that node would go to disk |
| Keep changed columns as Pebble values | About 270 MB a save, but written some four times (log, flush, compactions), with stale copies on disk, and a batch as large as the range |
| Write each range's memory to one new file | Chosen |

A full rewrite sounds wasteful, but it is written once, needs no record of what is dirty, and leaves no
garbage. Each reading is on disk exactly once, in a file or in history. The same records are the Raft
snapshot. Saves and splits that queue up are committed together, and only each range's last file is written.

With 1.2 million sensors in one range, on a shared machine: a save wrote 740 bytes a sensor in 2.4 s, in
the background, and recovery loaded it in 1.5 s. The applier's share is one pointer and one length for
each of 9,600 columns.

## Writing only what changed

A range with one busy line rewrote all its quiet ones at every save. Each group now starts a chunk, and a chunk that an older file of the range holds is replaced by a reference.

| Option | Verdict |
| --- | --- |
| Files of the readings since the last save | That is the Raft log again, and a restart would have to fold them. Not built |
| A dirty mark on each group | Every way to change a column must remember it, and one that forgets loses data. Not built |
| Encode every group, and compare hashes | Chosen. It saves the writing and the sync, and not the encoding |

A file is given up once half of it is unused, and a checkpoint names at most eight, so the waste stays in proportion. It gains nothing for `veltra`, where every group changes every few seconds.

## Writing each reading about twice

Under full `veltra` Shoal wrote 128 MB a second to keep 4. Whole saves were most of it: 770 bytes a sensor every 50 s, or 74 for each reading.

The plan was to write each finished block once. On paper that fails: the open block, the log, the stamps and the unfinished rollup are 290 bytes a sensor, and all change between any two saves.

| Option | Bytes a reading | Verdict |
| --- | --- | --- |
| Whole saves | 74, measured | |
| Finished blocks once, the rest each time | 30, estimated | 45 MB/s by itself |
| Save every five minutes | 12, estimated | A restart replays five minutes, and the log is bounded by bytes too |
| New readings as small blocks, and finished blocks once | 10, estimated | A block's header is as large as ten readings. Recovery must know which pieces are dead |
| **New readings by columns, and everything again once the files have doubled** | 5.9, measured | Chosen |

Memory holds about 25 minutes, and the files double in about that time. So the whole saves come to one writing of each finished block, with no record of which blocks were written.
I had dismissed "files of the readings since the last save" as the Raft log again. By columns they take about 3 bytes a reading with their stamps, where the log takes 11.

Nothing marks a group as dirty. A column that keeps its layout only gains readings, so each slot's newest time says all that has changed. The one exception was a revival, which forgets rollups in place, and now publishes a new layout.
An increment says how many readings were still in the log. Recovery folds just the others, so it archives exactly the blocks that the range had, and need write none of them again.

It was right that a restart must fold them, and I guessed 3.5 µs a sensor for that. `BenchmarkSaves`, three runs each in turn on a busy host, for a sensor:

| | Whole saves | Increments |
| --- | --- | --- |
| Bytes written for each reading | 73.6 | 5.9 |
| Bytes on disk, on average | 767 | 1,153 |
| A save, µs | 0.87 to 0.94 | 0.75 to 0.80 |
| Loading, µs on average | 0.90 to 0.96 | 5.6 to 6.3 |
| Loading just before a whole save, µs | 1.2 to 1.4 | 11.0 to 11.5 |

So a node with 1.2 million sensors needs 6 s more CPU to start, spread over its cores by range. The first version put all the readings in one log, sorted that by stamp and folded it. Decoding straight into each slot's place,
and sorting by counting, took loading from 8.5 to 6.5 times the old figure. Encoding the blocks is now the largest part. `maxGrowth` trades the two: at 1.5, writes would be about 9 bytes and loading about 3.5 µs (arithmetic).

On a cluster it gains less. `scripts/bench-event disk-writes` runs full `veltra` on six nodes and 32 cores, for 80 s that start a minute after the preload. Runs alternated, and the first of `aa28e93` timed out on a starved host.

| MB/s | `aa28e93` | `74a494ab` |
| --- | --- | --- |
| Checkpoints | 118, 115 | 38, 32, 41 |
| Pebble's files | 41, 42 | 37, 39, 41 |
| The log's files | 15, 16 | 15, 15, 15 |
| All that the disk took | 230, 224 | 135, 139, 151 |

So the target of 30 in all is missed by far. Three things are left:

- I expected 9 for checkpoints, and a run at 0.4 of the load had 4.2. The likely cause is the 9 to 14 splits and merges of each run, whose new ranges are saved whole, but I have not verified that. Ranges would have to share files to spare it.
- Pebble writes ten times what it archives. [Segments](segments.md) end that.
- About 50 is in no file's growth. It should be the log's: the zeros ahead of it, and the pages that each sync writes again. `74a494ab` is from before nodes shared a tick, which halves the syncs.

With segments, shorter commands and a log that uses its files again, one run of 200 s after a preload of 22 minutes wrote 83 to 147 MB/s for 40 s, and then 33 to 52. Checkpoints averaged 24 over it all.
Its ten merges should account for 6 of those (arithmetic), so a merged range now takes over its neighbour's files. A split's pieces are still written whole, as each would use too little of the old files.

The simulation's store is a model, and its contract is unchanged. The power-cut harness loads increments in a usual run. `TestRandomHistoriesWithManySaves` makes long chains of them.
I broke six things in turn, and the tests caught five. The sixth, the archiving rule of further layers, only keeps blocks in memory until the next fold.

## The log's syncs

Appending to the Raft log took 0.24 of 6.6 cores under `veltra`. A sync of a file that has grown must commit the file system's
journal. On ext4, in a virtual machine, for a batch of 13 KB, less the CPU of an idle loop:

| The file | CPU, µs | Time, µs |
| --- | --- | --- |
| Grows | 220 to 255 | 230 to 295 |
| Was given its size by `fallocate` | 195 | 205 |
| Was filled with zeros | 65 to 70 | 120 to 130 |
| The same, with `O_DIRECT` and `O_DSYNC` | 105 | 125 |

So the log writes zeros ahead of small batches (`ac0d31a`). They read as a torn tail, so the format is as it was. That writes each byte twice:
half of `veltra` on three nodes wrote 23 MB/s, of which 7.3 were the log, 7.3 zeros, and 8 the pages that syncs write again.

So released segments are now used again. I had thought that impossible, as a node [knows its own files](old-disks.md) by their inodes. But it is the seal that tells a copy, and each segment gets a new one.

## Rows

Installing a snapshot must change memory at once, yet a row table may be too large for memory or for one
batch. So row keys start with a *shelf* number. A snapshot's rows go to a new shelf as they arrive, and
installing only points the range at it. A merged range has several shelves.

My first plan kept one version of a row on disk, with older ones in memory. But a reader must then take
the memory and the disk at the same instant, or a save between the two shows it a row from its future.
Keeping a row's whole chain of versions in one value removes the race: any copy that is new enough gives
the same answer.

Queries read rows from cached columns. At first the next reader after a change rebuilt the group's whole table,
which took 170 to 250 µs for 256 rows. I expected that to cost under 0.1 core at 200 changes a second. A profile
at half that rate showed 0.24, or 4% of the cluster's CPU; first reads after moves are in that figure too. Now the
cache notes which devices are stale, and the reader copies the rest: 20 µs.

## Testing

`TestRandomHistories` runs two replicas on one log with random splits, merges, saves, power cuts,
transactions and snapshots, and compares every kind of read with a naive model, also through views that stay open meanwhile.
Its first run found one bug: `state, found := c.state, c.step()` read the state after the call, so a
backward scan of history stopped after one block.

To see whether the tests can fail, I removed eight safeguards in turn. Six removals were caught. Dropping the
checkpoint's sync changed nothing, because closing that kind of file syncs it too. Dropping the fold before a peer
serves history went unnoticed, and now has a test of its own.

## The rules in detail, as of 0.6.0

### Saving and recovery

A save writes a range's recent readings to a *checkpoint*, a new file in `recent/`. For most groups of devices that is an **increment**: only the readings since the last save, with references to the older files.
A group is written whole if it has a new device or sensor name, or some of its new readings have left memory. All are written whole once the files are over 32 or have about doubled in size. The save then commits that file's number, the changed rows and the replica's state to Pebble in one synced batch. It runs
in the background. After a crash, a node loads each range's files, makes the increments into blocks again,
and replays the Raft log from the saved state.

The ranges that a split or merge makes share the old ones' checkpoints, rows and segments.
