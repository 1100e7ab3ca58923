# History that was loaded again after a recovery vanished later

**How it showed.** After `shoal recover`, a third of the given-up readings were still shown. A backfill took them for repeats, and they later left memory.

**Found by** a model that tested the storage of readings.

**Cause.** Memory and caches repeat sealed readings. Giving up a file only retired its entry.

**Fix.** A new command, GiveUp, also drops what memory has of the sealed readings. A column must keep each sensor's last one, so the leader first deletes those that no other file has.

**Tests.** `TestHistoryThatIsGivenUpGoesAtOnceAndStaysWhenItIsLoadedAgain`. The simulation and the power-cut harness use the command in place of some merges.

**What failed.** Tombstones alone would need no new command, but merged files interleave, so only a replica's own memory says where the gaps are. The first GiveUp trimmed the column's log and lost its stamps, so an old snapshot saw later readings. The power-cut harness found that, and the log is now folded first.

**Cost.** Giving up history needs cluster version 6, and ends older snapshots of the table. As after any deletion, it may take a backfill to load those times again.
