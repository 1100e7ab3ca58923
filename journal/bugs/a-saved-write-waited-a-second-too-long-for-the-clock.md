# A saved write waited a second too long for the clock

**Found by** a model that ran the independent check.

**How it showed.** While two nodes' syncs took 600 ms, four posts to a table with a reorder window got 503 after 2.44 s, and an `UPDATE` got `40003` after 3.04 s. All were saved.

**Cause.** A write waits for the clock to reach its stamp, and the clock stands still while most keepers' disks stall. The first second of that wait did not count, as the longest possible lead.
So a write that had spent a second in a reorder window got 1.43 s more. The test gave 2.43 s before the fix. The `UPDATE` logged the same 1.43 s for the clock.

**Fix.** Only `shoal.lead` is not counted. A request that is already 2 s old keeps the whole second.

**What failed.** Showing it again on real nodes. With slow syncs on two of three nodes, and on three of five, 1,216 posts to the old program were all answered within 1.93 s, since those that were refused had not got as far as that wait.

**Test.** `TestASavedWriteWaitsForALateClockOnlyUntilItsDeadline`.

**Cost.** Such a write gets `40003` or 503 at 1.85 s where a clock that went on a moment later would have let it succeed.
