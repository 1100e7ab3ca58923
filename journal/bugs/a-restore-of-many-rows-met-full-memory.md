# A restore of many rows stopped at full memory

**How it showed.** A backup with 1.8 million rejected readings of one device could not be restored into a node of the same 1 GiB. It stopped with `53200` after about 1.5 million. With 100 devices it passed.

**Found by** a model that tested the fixes of this release.

**Cause.** A save of rows takes several times their size while it lasts: a profile had 319 MB in the writer, and 210 MB of unsaved rows. The node was full for about 12 s. A restore waited for room for segments, but not for rows.

**Fix.** It waits up to two minutes for each record of rows too, and for the readings of older backups.

**Test.** `TestARestoreOfRowsWaitsForMemoryThatIsFullForAWhile`.

**Cost.** A restore into a node that stays full fails two minutes later.
