# Plain writes of readings took small disks to their last byte

**How it showed.** Three nodes on disks of 1 GiB took 500,000 readings a second of 30,000 sensors. Writes were refused with 5% left, and seconds later all three nodes had stopped. Reads and `TRUNCATE` were refused too, also after a restart.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Unsaved rows and texts counted as written, and unsaved readings did not. A save writes all of a range's recent readings before it frees the last one's file, and the log cannot be cut until then.

**Fix.** All that those readings take in memory now counts as written. That is more than their saves take.

**Test.** `TestADiskIsFullOnceItHasNoRoomToSaveTheRecentReadings`.

**What failed.** The room that a node offered to new replicas left those readings out. Another tester killed one node of four, and the repair made the others full, so all 16 ranges refused writes.
Both figures now come from one function, and a new replica's recent readings count twice (`TestANodeOffersNewReplicasNoRoomThatItsRecentReadingsNeed`, `TestANewReplicaNeedsRoomToSaveItsRecentReadingsAgain`).
A drain's check then still counted them once, and a third tester's drain was neither refused nor ever done. The check now asks what a move asks, of memory too.

**Cost.** A disk is full sooner, by about 1.1 KB for each sensor that its node holds.
