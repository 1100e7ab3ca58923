# A write that a table's copy had missed was seen, and then lost

**Found by** a tester, a model that wrote none of the code.

**How it showed.** One session replaced a table with its copy. Another deleted a row just as the first committed, and got `40003`. It sent the `DELETE` again, which found nothing
and was acknowledged, and a query showed that the row was gone. Then it was back. That happened in 28 of 100 tries, with no fault.

**Cause.** A write that is admitted just before [the table is closed](copied-table-destroyed-with-later-writes.md) can be stamped after the commit's digest. Only its own client was told.
Others read it, and a statement that changed no row checked nothing.

**Fix.** Just before its last digest, the pending commit lists the tables that it has copied, and no statement uses one under a snapshot that has that list. Any snapshot that could show such a write has the list, or lacks the table.
A statement waits for the commit and takes a new snapshot, as it would wait for PostgreSQL's lock. A write that gives way to another's row looks at the catalog too, even if it then has nothing to change.

**Tests.** `TestAWriteThatACopyMissedIsNeverSeen`, `TestAStatementGivesUpOnATableThatStaysClosed` and `TestAWriteDoesNotGiveWayToOneThatACopyMissed` fail without it. The tester's case has 0 of 100.

**On the way.** A second tester broke the first form, which closed the table for the whole commit. If the commit's node died, queries of the table were refused for 23 s, and a healthy commit of 400,000 rows held them up for 2.6 s.
Now it is closed only for the last steps (`TestATableIsOpenWhileItsCopyIsPrepared`), and such a commit is settled as soon as its node is down or has restarted (`TestATableIsReopenedOnceItsCloserHasDied`).
That tester also read a closed table through a late row of a long `INSERT`, and an argument of `EXECUTE` (`TestQueriesOutsideAStatementsPlanReadNoClosedTable`).
A fence, as a `TRUNCATE` of rows lays, would only narrow the gap: it ends before the definitions are stored, and readings have none.
`TestReplacedTableIsNeverSeenEmpty` held the commit up until its reader had an answer, and had to [let that reader wait](../changed-tests.md).

**What is left.** A transaction that wrote to that table and to others kept the rest, until [tables of rows were sealed](half-of-a-transaction-outlived-a-rebuild.md).
A dead commit cannot be settled without the meta range and that of the small tables, so its table stays closed meanwhile (`TestAClosedTableCanBeReadWhileItsCommitCannotBeSettled`, expected to fail).
A third tester cut only the link from the committing node to the meta range's leader, and the table stayed closed for up to 14 s, until the commit lapsed. Those two odd ways to read it get `40001` without waiting.

**Cost.** Such a commit changes the catalog once more. Queries of the table wait during its last steps, and get `40001` after 1.5 s. If its node is killed or paused just then, that lasts about 2 s, and a backup that begins then fails.
A `REPEATABLE READ` transaction that begins meanwhile waits too, whatever it will read. A pending commit has two more fields.
