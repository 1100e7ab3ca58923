# Another range freed the readings that a recovery needed

**How it showed.** Five nodes had two ranges of devices. One lost its majority just after a freeze that its survivor had missed. Recovered after ten seconds, the roll-up had all 7,200 readings. After three minutes it had 2,902.

**Found by** a model that tested the fixes to restores and roll-ups, and wrote none of them. One that tested the operator's tools found it too, and that a new leader of the recovered range did the same.

**Cause.** The survivor freed nothing by itself. But a node has one expired time for each table, and its replica of the healthy range raised that, by a command of that range's leader.

**Fix.** No node frees a table with roll-ups while any range lacks its majority, or while the catalog says that a node is mending. That is written before the range is revived. With over three nodes, freeing also waits up to an hour for a replica that is down, unless a disk is full.

**Not chosen.** An expired time for each range would have to reach every seal, merge and read. Waiting without end for a node that is down would fill the disks.

**Tests.** `TestNoOtherRangeFreesTheReadingsThatARecoveryMustFreezeAgain`.

**Cost.** Each node reads the directory once for each step of freeing such a table. The announcement needs cluster version 6.

**What remains.** A survivor that freeing has stopped waiting for loses those parts, as it does any other write that had not reached it. The plan names the time before which it cannot freeze them again (`TestAPlanNamesTheBucketsThatASurvivorCannotFreezeAgain`), and [those that it has missed are refused](a-recovered-rollup-lacked-buckets-silently.md).
