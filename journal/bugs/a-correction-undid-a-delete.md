# A correction that was under way undid a DELETE

**Found by** a model that tested locks and corrections, and wrote none of the code.

**How it showed.** 100 readings were deleted while an `INSERT ... SELECT` rescaled them. Both were acknowledged, and all came back.

**Cause.** The write was dated from when it began to save, and each round moved that date up. In the other order, a `DELETE` laid its tombstones on readings that had just been replaced, and missed the new ones.

**Fix.** A write keeps the stamp of its statement's snapshot. It sends that only if it may fill a deleted time, and then only barred times count, so upserts do not fail each other. That also ends the refusal of long backfills beside deletions of other times. A Checked Delete leaves a corrected device alone, and the statement starts again for it. Below cluster version 6 it looks afterwards, and gives `40003`.

**Tests.** `TestNoWriteThatIsUnderWayUndoesADelete`, `TestADeleteTakesTheReadingsThatAreCorrectedWhileItRuns`, `TestBeforeAnUpgradeIsFinalADeleteThatMissesACorrectionSaysSo`, `TestALongBackfillIsSavedBesideADeletionOfOtherTimes`. The last was expected to fail, and now sends the terms that routers do.

**What lost.** By reasoning: keeping the first stamp for every command would fail any two upserts of one time, and a long one at its own tombstones. Starting a `DELETE` again when its condition reads readings could match others than it should, so that gets `40003` once it has deleted some.

**Cost.** Two new kinds of command. Beside two clients that corrected one device with no pause, the slowest `DELETE` took 0.43 s, against 0.07 s, and 90 of 769 corrections got `40003` (one run of each). A write that fills a time which was deleted long ago can get `40003` beside an overwrite of the next reading, since tombstones reach back and do not say what made them.
