# After a DELETE under a retention that was then undone, a sensor refused good readings

**Found by** a review of the last release.

**How it showed.** With a retention of two days, all visible readings of a sensor were deleted, and the retention was lifted. A reading of five days ago was
rejected as `late`, though the sensor's newest was ten days old. A backfill could not place it either.

**Cause.** A tombstone starts just after the reading before it, and applying a write takes that time for the sensor's newest. But the search for that reading
stopped at the hidden cutoff, and the tombstone then started there.

**Fix.** The search goes back to the freed cutoff. If it finds nothing, the tombstone has no start.

**Test.** `TestADeletionUnderARetentionReachesBackToTheReadingsThatItHides`.

**Cost.** None.

## Tombstones of earlier releases

A tester, a model that wrote none of the code, met such a tombstone after an upgrade. At first no fix was tried, since applying a write would have to search the archive.
But the leader can search beforehand. When it looks for what to reclaim, it now finds the reading before a tombstone that covers a sensor's newest, and proposes an ordinary `Delete` of the empty stretch between.
It waits until the history is sealed, since a hole would look empty. `TestAnEarlierDeletionUnderARetentionMakesNoNewerReadingLate` now runs that step, and passes.

That costs one read for each such sensor. A sensor that has been flattened, or whose tombstone is in a further layer, is left as it is.
