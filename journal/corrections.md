# Deleting and backfilling

**Problem.** Everything under a series assumes that it only gains newer readings: marks, rollups, the index by time, cached blocks, and replicas that
archive the same blocks under the same keys. And a replica may apply commands while it has no history at all.

**Options.** Only the last was built.

| Design | Against it |
| --- | --- |
| Rewrite the blocks | Needs history in apply, and versions of blocks for older snapshots. Peers could send each other different blocks under one key |
| Patches as rows | Exact for free, but rows travel in every snapshot. A backfilled month of one line would put 10 GB before each new follower |
| Patches as stamped blocks | Needs its own memory stage, history bookkeeping, rollups and compaction |
| **Late readings as further series ("layers"), and tombstones on each layer** | Chosen |

A layer is a sensor to all the code below the view, so backfill runs at the speed of ingest and nothing below changed. Choosing a layer is patience
sorting: history that is loaded oldest first takes one. The costs are a sensor's memory for each layer, and that nothing folds layers together.

**No duplicates without history.** Summaries of layers can be added only if no time is in two of them. The writer checks at a stamp, and the command
acts only if the sensor's corrections have not changed since. Readings that were *ahead* of the sensor at the check go by the ordinary rule in the same command,
because a live write can take their time without being a correction.

**Tombstones need no such check.** The first sketch had them on the sensor, guarded as backfills are. But a sensor that is catching up after a deletion
changes its corrections with every write, and would have starved the next `DELETE`. On a layer, and ending at a reading that exists, a tombstone is
final the moment it is computed. It also reaches back to the reading before it, which tells apply where the sensor may resume.

**Repeats.** A delayed copy of an old append would refill the times that a deletion had freed. So writes now carry their snapshot's stamp.

**TRUNCATE** gives the table a new id, and the old one goes as a dropped table does.

**A bug that the model missed.** The purger looked for the layers of every table in a range, and the id for the records of commits is its own
"layer table", having all bits set. It decoded those as corrections and stopped the store. The random histories passed; the differential test and the
acceptance test failed, because they run the sweeper beside commits.

**Backups.** They copy each sensor up to its newest at the snapshot, long after it, and the first version only documented that a correction could show in part. A torture run
showed a sensor in a state that never existed. A counter in the catalog would miss a correction that spans the backup's end, so the ranges are asked instead
(`shoal.corrections`), and the backup fails if the answer has risen.

**Speed, on a busy shared machine.** Three idle nodes backfill 22.5M readings in 8.6 s and delete them in 0.16 s. Under a quarter of `veltra`
(`scripts/bench-backfill 3 --scale 0.25 --duration 110s --set 'writes.preload="2m"'`) backfill made 0.79M readings/s, and the median second's p99 rose from
10 ms to 57 ms. An ordinary import of that size did as much harm, so the cause is probably bulk writing. Sending two commands at a time made the import
half as long again with no clear gain, and was dropped. At full `veltra` the machine was overloaded before the backfill began, so that figure is still owed.

## Making backfill cheap

At 0.93 million readings a second, the median second's p99 was 11 ms and the worst 100. Traces showed stretches of 10 to 20 ms with no yield on the receiving node, and several times the usual number of collections, which filled the other cores.

| Cause | Change |
| --- | --- |
| Each replica turned late readings into a second command, and decoded that | They go straight to their layer (`5df4c3f`) |
| Each command copied five tiles with a quarter of an hour of 128 sensors | A layer archives a block once it has ended, and has a short log while it is loaded |
| Every reading was sent twice, first to be checked | Only each sensor's first and last are, unless something is stored between them (`df60bea`) |
| `COPY` took a third of the CPU, at 73 bytes a reading | `PACKED` records, at 16 (`eb893d2`) |

Six nodes under full `veltra`, on 32 otherwise idle cores, with `scripts/bench-backfill`. Single runs; p99 is in ms:

| | Readings | Million a second | Median second's p99, before and during | Worst second |
| --- | --- | --- | --- | --- |
| At the door for backlogs, whose pace rises after 15 s (`2643ee6`) | 810 million | 3.1 | 7.1, 14.6 | 59 |
| At a door of its own, whose pace does not (`87ade59`) | 112 million | 1.6 | 7.4, 8.2 | 14 |
| With no queries | 405 million | 5.0 | | |

The second was kept, since a backfill can fall no further behind. A month of one line would take 42 minutes at its rate, and was not run.

The `DELETE` of 810 million took 1.5 s. Table files went from 5,218 MB back to 410, between 70 and 160 s later. Around the end of that, four stretches of 20 s each had a worst second of 51 to 119 ms. I guessed that deleting many files at once stalls syncs, but 320 MB
deleted beside a syncing log delayed it no more than nothing did. A traced run that deleted 405 million had no second above 24 ms, so the cause is not known.

**What corrections cost when there are none.** In profiles of six nodes under `veltra`, the functions that test for layers and unwrap a write's terms had 0.07 s of 109.

## The rules in detail, as of 0.6.0

### Corrections

Blocks never change. A sensor's own readings are its layer 0, and a [backfill](../docs/use/corrections.md) goes to a further **layer**: an ordinary series in a
hidden table, with its own stamps, summaries, history and expiry. The writer first checks that the times are vacant, and the command acts only if nothing
may have filled them since. So no replica needs history to apply it. Stored late readings go the same way, and an overwrite brings the tombstones of what it replaces. The command also names the stored readings that the writer left as they were. If any of these has changed, the writer starts again with all the device's readings. A leader spaces such commands out, to a third of its range's time.

A `DELETE` has a replica turn its matches into **tombstones**: a stamped window on each layer, which ends at a reading that exists. Layers only gain newer
readings, so a tombstone never removes a later write, however often its command is repeated. A sensor whose newest readings are deleted writes to a further
layer until it passes them.

A read of corrected times takes each layer's live stretches in turn and merges them. Other sensors and later times are read as usual. Once no snapshot shows deleted readings,
the leader writes their segments again without them. It also has the range drop the dictionaries that no reading uses, and the sensors that have no reading left. Such a sensor keeps only its tombstones, on disk.
Every ten minutes, each replica sets the deleted values in its memory to 0 and saves itself whole, and each node starts a new file of its log, so that the last can go.

Once the readings of further layers are sealed, and 20 to 30 minutes old, the leader **flattens** them: it moves them to the segments of layer 0, and drops the layers and tombstones. The sensor is then read like any other.

#### Rejected readings

Rejected readings of one sensor that arrive together are stored as a **pack**: one key for up to 256 rows, compressed as a block is. Readers see rows,
and a statement that changes one splits its pack around it. `shoal.backfill` deletes whole packs. A sensor that has one reading rejected in each request costs a key for each.
