# A transaction's TRUNCATE undid another's deletion

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A `REPEATABLE READ` transaction copied a table, truncated it, and put the rows back. Another deleted a row meanwhile, and was acknowledged. The first committed, and the row was back.

**Cause.** The commit lists the table's keys at a new snapshot, and checks that those rows have not changed. A deleted row is not listed. The [digest](copied-table-destroyed-with-later-writes.md) that would show it was compared only for tables that are replaced.

**Fix.** If the transaction has read the table, the digest is also compared at the snapshot of the listing. A later deletion conflicts with the listed row. If it has not read the table, the deletion only comes before the transaction.

**Test.** `sql` `TestTruncationOfATableThatWasCopiedUndoesNoDeletion`.

**Cost.** One more scan at the commit of a transaction that has read and then truncated a table of rows.

**On the way.** Another tester copied a row with `DELETE ... WHERE id = 2 RETURNING *`. A change by key runs no query, so the table did not count as read, and a `TRUNCATE` or `DROP` still undid others' writes.
Now any `RETURNING` of stored rows counts (`TestRowsThatAreReturnedByKeyCountAsCopied`).
