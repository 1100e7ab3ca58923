# A view that was open across a Reclaim missed readings

**How it showed.** A scan that had been open since before a `DELETE` of a whole sensor counted none of its readings, once the sensor had been reclaimed.

**Found by** a random history of `internal/storage`, after it gained more scattered deletions.

**Cause.** A Reclaim leaves tombstones with no stamp, and relies on old views failing when they read a column. If those covered the whole window, no column was read.

**Fix.** A view checks its age when it takes a sensor's layers.

**Test.** `TestAViewThatIsOpenAcrossAReclaimFailsRatherThanMissItsReadings`.

**Cost.** None.
