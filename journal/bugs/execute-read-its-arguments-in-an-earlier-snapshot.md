# EXECUTE read its arguments in an earlier snapshot than its statement

**How it showed.** `EXECUTE p((SELECT count(*) FROM other))` gave two counts of one table, if `p` had to wait for a table that a commit had closed.

**Found by** reading.

**Cause.** The wait takes a new snapshot, and came after the arguments had been worked out.

**Fix.** It comes before them, at no cost.

**Test.** `TestExecuteReadsItsArgumentsInTheSnapshotThatItWaitedFor`.
