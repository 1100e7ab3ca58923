# TRUNCATE left rows behind

**Found by** a review of the last release.

**How it showed.** Two overlapping runs of `TRUNCATE; INSERT` both committed, and doubled the table. Under `REPEATABLE READ`, a row that was acknowledged before the `TRUNCATE` outlived it.

**Cause.** It was a `DELETE` of the rows that its snapshot showed.

**Fix.** In the transaction the table gets a private id, so it shows only the transaction's own rows. The commit lists the keys at a fresh snapshot, and deletes them on the condition that
none was written after the `TRUNCATE`'s snapshot. It also writes a mark for the table, on which two truncations that commit at once conflict. A lone `TRUNCATE` that conflicts gives the table a new id.

**Tests.** `TestRowThatCommitsBeforeATruncationDoesNotOutliveIt`, `TestTwoReloadsNeverAddUp`, `TestLoneTruncateOfABusyTableEmptiesIt`, `TestTruncateAmongOtherWork`.

**What was set aside.** A new id every time would no longer be atomic with the transaction's other rows, and every range would have to remember each old id.

**What failed on the way.** Full disks refused the mark as new data, and so the `TRUNCATE`. They now take it.

**Cost.** A small commit and a read of the clock more, and the range of the small tables. A transaction that truncates a table which others write gets `40001`.
An `INSERT` that runs during the `COMMIT` itself counts as coming after it.
