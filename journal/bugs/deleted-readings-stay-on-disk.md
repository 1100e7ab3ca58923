# Deleted readings stayed on disk past the manual's hour

**Found by** a model that reviewed storage (the first two causes), and the model that fixed those (the rest, by reading and by searching files for a value's bytes).

**How it showed.** No query showed them, but the nodes' files still had them, in most cases for good.

| Cause | Fix | Test |
| --- | --- | --- |
| One leader kept readings under a joined tombstone, and the next took the segment for clean | A leader also goes by the highest stamp that any replica can have joined a tombstone under | `TestALeaderPurgesWhatItsPredecessorKeptUnderAJoinedTombstone` |
| A flattening read below the stamp that another range of the node had purged | It brings its range up to that stamp, and reads there | `TestAFlatteningIsNotPutOffByThePurgeOfAnotherRange` |
| Steady deletions of neighbouring times kept raising the joined stamp. After 33 minutes, all 1,000 were still there | Tombstones of the current five minutes are joined apart from earlier ones | `TestSteadyDeletionsOfTheOldestReadingsDoNotPutOffTheirPurge` |
| A segment of 512 MiB rested for 2.3 hours between rewrites | Ten minutes at most | `TestALargeSegmentWaitsTenMinutesAtMostToLoseDeletedReadings` |
| A replaced file was kept for a whole hour, after all other steps | Half an hour. With the rest and the censuses, that adds up to about 52 minutes | None: it is a default |
| The cache of a bucket kept a replaced object for three days | Blocks that no local replica names go after 15 minutes | `TestDeletedReadingsLeaveTheCacheOfTheBucket` |
| A slow or silent sensor's readings stayed in checkpoints, and in its idle row | Each replica blanks their values, and writes a whole checkpoint | `TestTheDeletedValueOfASilentSensorLeavesTheDisk`, `TestRandomHistoriesWithErasing` |
| Pebble compacted nothing for under 1 MiB of deleted texts or rejected readings, and a restart forgot them | All are compacted every 20 minutes | `TestASmallDictionaryThatNoReadingUsesLeavesTheDisk` |
| A quiet node's newest log file lasted until it had 16 MiB | A new one every ten minutes | `TestAQuietLogGivesUpItsOldEntriesAndOutlastsAPowerCut` |

**On the way.** Trimming memory would have needed a seal first, and keeps the last value. Blanking needs no command, but a blanked reading must never be sealed, as another replica
may read the segment at an older stamp (`TestNoSegmentGetsAReadingThatItsWriterHasBlanked`). The harness that cuts the power now blanks every 300 ticks, and may start a log file each second.

Storage's random histories now also start as a new cluster does. The leader that marked a merge as purged before it had applied that far has its test in `TestAMergeBringsAnIdleRangePastItsPurgeStamp`.

**Cost.** No format changes. Under steady deletions, a large segment and a range's checkpoint are written every ten minutes, and a range's rows of that table every twenty. Rows are compacted once after each start.
A recovery from a replica that is far behind finds replaced files on other nodes for half as long. None of that was timed.

**What is left.** [Texts in shared dictionaries](a-deleted-text-stayed-in-its-dictionary.md) were fixed later.
The times of deleted readings stay in memory and in tombstones. By reading, a sensor that has a deletion every minute frees no dictionary until that pauses.

**On three real nodes,** with default settings, a deleted number had left the log after 10 minutes and the checkpoints after 15, and a sensor's only text had left Pebble after 20. Before the fixes, all were still there.
A rejected text that was deleted from the middle of a pack of three was still in Pebble when the run ended, just after the first compaction. [Its causes](deleted-rows-and-keys-stayed-in-pebble.md) were found later.
