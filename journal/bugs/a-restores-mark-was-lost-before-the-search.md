# A restore's mark was lost before the search for overwritten texts

**Found by** a model that tested the fixes to erasing.

**How it showed.** A text was overwritten, backed up and restored. That cluster was backed up at once, and restored too. The third cluster kept the text.
In a test, a step of the retention before the first search did the same. On real nodes the search came first.

**Cause.** Only a mark tells a restored sensor to be searched. Backups left it out, and its row had no time, so any retention freed it.

**Fix.** Backups keep the mark, and a cluster whose upgrade is not finalized passes over it. Its row expires with the restored readings.

**Test.** `TestAnOverwrittenTextIsErasedAfterTwoRestoresInARow` and `TestAStepOfRetentionDoesNotKeepARestoredRangeFromErasing`. Neither covers the restore tool's passing over the mark.

**Cost.** Each later restore searches those sensors once more.
