# History that release 0.4.0 gave up stays in memory

**How it showed.** After the upgrade, a backfill of 1,000,000 such readings showed them all. A backup restored 675,840, and after further writes the cluster had 708,160.

**Found by** a model that tested the operator's tools, by following the changelog.

**Cause.** That release only retired the files. Memory goes on repeating each sensor's last readings, so a backfill takes those for stored.

**Open.** A `DELETE` of that stretch before the backfill keeps every reading, in the cluster and in a backup, and is the step to take. No fix in the code was tried.
Nothing marks the ranges, so one would have to compare every sensor's memory with its files, and delete what only memory has.

**Test.** `TestHistoryThatAnEarlierReleaseGaveUpLeavesMemory`, which is expected to fail.
