# A transaction that copied a table destroyed it with later writes

**How it showed.** Found by a tester, a model that wrote none of the code. One session copied a table and ran `TRUNCATE ... RESTART IDENTITY`. Another inserted a row, which was acknowledged.
The first committed, and the row was in neither table. Rejected readings, readings and `DROP TABLE` did the same.

**Cause.** Only a plain `TRUNCATE` was checked at the commit. The others gave the table a new id, and never looked at the old one. PostgreSQL would have made the writer wait.

**Fix.** A transaction notes the tables that it reads. If it drops or replaces one, it takes a digest at that statement, and compares it at the commit, once
[the table is closed to writes](dead-commit-destroyed-later-writes.md). A write looks at the catalog again when it is visible, and that catalog is at least as new as its stamp.
So either the digest sees the write, or the write sees the commit and is not acknowledged.

**Tests.** `TestTruncationDestroysNoRowThatItsTransactionCouldNotCopy`, `TestATableThatWasCopiedIsNotDestroyedWithLaterWrites`, `TestATableThatWasNotReadIsEmptiedBesideItsWriters`,
`TestRowsWhoseTableGoesBeforeTheyAreVisibleAreNotAcknowledged`, `TestANodeHasTheCatalogOfAWriteOnceThatIsVisible`, `TestACorrectionKeepsATableThatWasCopiedFromBeingTruncated`, `TestAValueOfARestartedSequenceIsNeverCommitted`.

**On the way.** The tester broke the first fix in three ways. Writes were checked only before they began, so one was lost in about 35 rotations; now none is in 1,100.
The digest of readings was their count, which a `DELETE` and an `INSERT` leave as it was. And `RESTART IDENTITY` kept the table's id, so an open transaction could commit a value of the old sequence.
Another tester found that the freeing of expired readings passed for a write (`TestFreeingExpiredReadingsIsNoWriteToATableThatWasCopied`).
A third found that it could also hide one (`TestFreeingExpiredReadingsHidesNoWriteToATableThatWasCopied`), and that a `DELETE` of readings made neither check, so that
deleted readings were in the copy (`TestNoDeletionIsAcknowledgedInATableThatACommitIsDestroying`).
An earlier draft checked again after the drop was stored, and told a commit that had succeeded `40001`. The model of interleaved sessions caught that.
Failing every write that any drop overtakes gave `40003` to reloads that only raced. Checking every drop would fail each `TRUNCATE readings` that a driver wraps in a transaction on a live cluster, though nothing was copied.

**Cost.** Two scans of such a table, or two counts of readings, and so its ranges must be up. A write that such a drop overtakes gets `40003`. So may one that a later drop of an older table overtakes, since the catalog keeps only the highest id.
A write that meets a change of the catalog waits for its node to have that. A hub's reply to a write carries a version.
