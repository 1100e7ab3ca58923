# A steady load of texts overran full disks, and stopped every replica

**How it showed.** Three nodes on disks of 600 MiB took texts of a few KB until they refused. They should have gone on reading, and freed space when asked. In three
of four runs all the disks reached their last byte, and the cluster stayed down. In one, the retention that was meant to free them did it.

**Found by** the developer of the fixes for texts, a model, in a search of what the review had not reached.

**Causes.** Texts stay in memory until a save, and counted as free space until then. A compaction writes before it frees: it could take the whole reserve, and its failure
stopped the store. One that followed a deletion rewrote a range's whole table at once. Pebble kept old logs of 100 MB for reuse. Nothing weighed a staged request against
the disk. Expiring rejected readings first writes each one's key again, with its text, and all went at once. By reading, followers' copies also grew into the reserve, and stayed after they had failed.

**Fix.** Unsaved rows count as written. A compaction gets half of the reserve, is put off when that runs out, and keeps the disk full meanwhile. Freeing goes in pieces, and old logs
are deleted. A staged request needs three times its weight on a majority. Rejected readings expire as fast as the free space allows, and what is deleted is saved at once, and compacted sooner where room is short. Copies are dropped and deleted on a full disk.

**Tests.** Those in `storage/room_test.go`, `TestWhatIsOwedCountsAsWritten`, `TestCompactionsLeaveSomeOfTheReserveToOthers`, `TestALargeRequestNeedsRoomForAllOfIt`,
`TestRejectedReadingsExpireAsFastAsTheDiskHasRoom`, `TestCopiesGiveWayOnAFullDisk`.

**On the way.** Counting the next compaction as owed would have kept small idle disks full for good. Compactions are not put off without end, as Pebble stops all writes
once 64 tables lie on top of each other: from half of that, a failed one stops the store as before.

**Cost.** A disk is full sooner, by twice the unsaved rows. A hot range gets no followers on full disks. Pebble makes a new file for each log. On a nearly full disk, rejected readings are freed slowly.
