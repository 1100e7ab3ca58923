# After a DELETE under a retention that was then undone, a sensor refused good readings

**Found by** the review before this round.

**How it showed.** With a retention of two days, all visible readings of a sensor were deleted, and the retention was lifted. A reading of five days ago was
rejected as `late`, though the sensor's newest was ten days old. A backfill could not place it either.

**Cause.** A tombstone starts just after the reading before it, and applying a write takes that time for the sensor's newest. But the search for that reading
stopped at the hidden cutoff, and the tombstone then started there.

**Fix.** The search goes back to the freed cutoff. If it finds nothing, the tombstone has no start.

**Test.** `TestADeletionUnderARetentionReachesBackToTheReadingsThatItHides`.

**Cost.** None. A tombstone that an earlier release wrote keeps its start.

**What is left.** A tester, a model that wrote none of the code, met such a tombstone after an upgrade. The readings are kept in `rejected_readings`, and their sender is told. No fix was tried:
applying a write would have to search the archive. `TestAnEarlierDeletionUnderARetentionMakesNoNewerReadingLate` shows it, and is expected to fail.
