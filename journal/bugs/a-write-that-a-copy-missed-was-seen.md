# A write that a table's copy had missed was seen, and then lost

**Found by** a tester, a model that wrote none of the code.

**How it showed.** One session replaced a table with its copy. Another deleted a row just as the first committed, and got `40003`. It sent the `DELETE` again, which found nothing
and was acknowledged, and a query showed that the row was gone. Then it was back. That happened in 28 of 100 tries, with no fault.

**Cause.** A write that is admitted just before [the table is closed](copied-table-destroyed-with-later-writes.md) can be stamped after the commit's digest. Only its own client was told.
Others read it, and a statement that changed no row checked nothing.

**Fix.** The pending commit lists the tables that it has copied, and no statement uses one under a snapshot that has that list. Any snapshot that could show such a write has the list, or lacks the table.
A statement waits for the commit and takes a new snapshot, as it would wait for PostgreSQL's lock. A write that gives way to another's row looks at the catalog too, even if it then has nothing to change.

**Tests.** `TestAWriteThatACopyMissedIsNeverSeen`, `TestAStatementGivesUpOnATableThatStaysClosed` and `TestAWriteDoesNotGiveWayToOneThatACopyMissed` fail without it. The tester's case has 0 of 100.

**On the way.** A fence, as a `TRUNCATE` of rows lays, would only narrow the gap: it ends before the definitions are stored, and readings have none.
`TestReplacedTableIsNeverSeenEmpty` held the commit up until its reader had an answer, and had to [let that reader wait](../changed-tests.md).

**What is left.** A transaction that wrote to that table and to others keeps the rest, as it does when any drop overtakes it. Its `40003` says so.

**Cost.** Queries of a table wait while a transaction that has read it commits its drop or replacement, and get `40001` after 4 s. If that commit's node dies, this lasts until the commit lapses, 10 to 15 s for most.
A `REPEATABLE READ` transaction that begins meanwhile waits too, whatever it will read. The catalog has one more field.
