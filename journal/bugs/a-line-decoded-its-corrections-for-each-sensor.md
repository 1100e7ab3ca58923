# A line decoded its corrections for each sensor

**How it showed.** On a node with full memory, a count over a million sensors after deletions took over 120 s, where 0.5.0 took 3.2. It was never released.

**Cause.** A line is read sensor by sensor. The cache had no room for the corrections, so each group's were decoded twice for every sensor.

**Fix.** Such a line is read by batches, each of which holds its own (`a208e8df`). The count takes 3.3 s. **Test.** `TestALineLeavesCorrectionsThatAreNotCachedToItsBatches`.
