# Seals were laid and lifted one at a time

**Found by** a tester, a model that wrote none of the code. Both came with [seals](half-of-a-transaction-outlived-a-rebuild.md), and were in no release.

**How it showed.** After a drop had failed with `40001`, a lone `UPDATE` across 16 ranges, 25 ms apart, was refused twice, once with `40003`. A post with late readings got 503 three times.
And a transaction that dropped 150 tables and inserted a row, between nodes 30 ms apart, always failed with `40001` after 21 s.

**Cause.** A writer read the clock and lifted a seal for each range and table in turn, and all of that counted as a contest with other transactions. A commit sealed one table after another, and so outlasted its lease.

**Fix.** A writer reads the catalog once, and lifts at once the seals that it met and those of the same commit on its other tables. It asks only the ranges that refused it, and counts no contest.
A commit seals one table, and then 32 at a time. Each worker has its own timesheet, since waits that overlap must not add up.

**What failed.** Sealing the first table along with the others: in the simulation the commit then ran out of time between distant nodes, as its first steps took too long.

**Tests.** `sim` `TestAWriteLiftsTheSealsOfManyTablesAndRangesInTime` and `TestManyTablesAreSoonSealedBetweenDistantNodes` fail without it.
`TestAWriteLiftsSealsWithoutTheRangesBetweenItsRows` and `TestManySealsAreSoonRefusedWithoutAMajority` guard what held before. The tester's write now takes 1 s, and the drop of 150 tables 2 s.

**Cost.** A step may queue for a round of the log behind the other tables' steps, which brings it nearer to the 430 ms at which such a commit is refused. The lease still does not count tables: at that distance it is enough for about 2,000, by extrapolation.
Such a commit now ends at about its deadline. In one of three runs of 150 tables on a busy machine, its last change of the catalog ran out of time, and it answered `40003`, saying that it had committed.
