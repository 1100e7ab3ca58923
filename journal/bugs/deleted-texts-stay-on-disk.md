# Deleted and expired texts stayed on disk, and TRUNCATE and DROP freed only part

**Found by** a review of the last release.

**How it showed.** On an idle node, as one with a full disk is, deleting 196 MB of texts freed nothing. A `DROP TABLE` of 352 MB freed 42.

**Cause.** A purge removed blocks and no dictionaries. And only expired or purged blocks were compacted: Pebble frees other deleted keys when
later writes make it compact, and there were none.

**Fix.** A `Reclaim` names the dictionaries that only deleted readings use, which follows from their times of last use. The store counts what it deletes in each run of
keys, and compacts a run that is gone or has lost an eighth. That covers dropped tables, ranges that leave, dictionaries, rejected readings and ordinary rows.

**Test.** `TestDeletedAndExpiredTextsLeaveTheDisk`: some texts deleted, all deleted, some expired, and the table dropped.

**Cost.** More compaction after deletions and moves. A dictionary stays while a backfill of its sensor has a live reading from before its last use.
A compaction that is due at a restart is left to Pebble.
