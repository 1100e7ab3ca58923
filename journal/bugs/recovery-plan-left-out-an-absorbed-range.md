# A recovery's plan left out segments of a range that only the log had absorbed

**How it showed.** Only in a test of the plan.

**Found by** a model that read the fixes to recovery.

**Cause.** The segments in a survivor's log were cut to its span as applied. After a merge in that log, they lie beyond it. The absorbed range had no revival of its own either, so no file was set aside for it.

**Fix.** The plan keeps such segments whole, and a revival also sets files aside for the ranges that it may absorb.

**Tests.** `TestARecoveryLooksAfterTheSegmentsOfARangeThatOnlyTheLogAbsorbs`.

**Cost.** If the merge then has no effect, the plan may list too much, and a file may be set aside needlessly.
