# A transaction that copied a table destroyed it with later writes

**How it showed.** Found by a tester, a model that wrote none of the code. One session copied a table and ran `TRUNCATE ... RESTART IDENTITY`. Another inserted a row, which was acknowledged.
The first committed, and the row was in neither table. Rejected readings, readings and `DROP TABLE` did the same.

**Cause.** Only a plain `TRUNCATE` was checked at the commit. The others gave the table a new id, and never looked at the old one. PostgreSQL would have made the writer wait.

**Fix.** A transaction notes the tables that it reads. If it truncates one of rows, that takes the checked way, whatever its kind. If it drops one, or truncates readings,
it takes a digest at that statement, and compares it at the commit, once [the table is closed to writes](dead-commit-destroyed-later-writes.md).

**Tests.** `TestTruncationDestroysNoRowThatItsTransactionCouldNotCopy`, `TestATableThatWasCopiedIsNotDestroyedWithLaterWrites`, `TestATableThatWasNotReadIsEmptiedBesideItsWriters`.

**On the way.** The first check ran again after the drop was stored, so a commit that had succeeded was told `40001`. The model of interleaved sessions caught that.
Checking every drop would fail each `TRUNCATE readings` that a driver wraps in a transaction on a live cluster, though nothing was copied.
A write that was admitted before the table closed, and lands after the check, is still missed. Only a lock in every range could stop it.

**Cost.** Two scans of such a table, or two counts of readings, and so its ranges must be up. A table that was read and is truncated must fit one commit.
