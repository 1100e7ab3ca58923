# A dropped column's values stayed in its rows

Found by a model that tested 0.6.0 (K834).

**How it showed.** `DROP COLUMN` only hid a column. Its values stayed in the files for as long as their rows, and each `UPDATE` copied them.

**Fix.** A job on the meta range's leader stores each row that has such a value again, 256 in a commit, from a minute after the drop. Those are plain writes of rows, so there is no new format, it works before finalizing, and it also erases what earlier releases dropped. A feed already shows no change that touches only hidden columns.

That was taken to be enough, and the tests of rows passed. But a search of three real nodes' files still found 30 copies of nine values minutes later. Storage compacts on a schedule only where rows were deleted, so an overwritten version stays until Pebble happens to get there. The old remedy, to set the column to NULL first, had not worked either.
A version that has NULL in place of a value now counts as a deletion. Counting every update would compact each busy table every 20 minutes.
On the same three nodes, with 500,000 rows and a steady updater, no file had any of the nine values after 21 minutes, and no update was lost.

| Option | Why not |
| --- | --- |
| Store the rows again in the statement, as a change of type does | It is limited by a transaction's size, and `DROP COLUMN` would take long and fail on large tables |
| Mark the column as erased in the catalog | That edit would clash with any open transaction that alters the table. Progress is in memory, so each new leader searches such a table once |
| A command that blanks the column in place | It would change versions under snapshots, read replicas and digests |

**Cost.** One more write of each row, and a transaction that changes a row between the job's read and its own commit gets `40001`, once. Each change of a row compares its last two versions.

**What stays.** A feed promises every change for its period, and a backup the state at its moment, which is how a wrong `DELETE` is undone. Neither can hold if deleted values leave them early, so they keep them for the periods that their owner has set.

**Tests.** `TestAValueThatIsSetToNullLeavesAllFiles`, `TestADroppedColumnsValuesLeaveTheRowsAndNothingElseChanges`, `TestErasingAColumnUndoesNoWriteThatComesBetweenItsReadAndItsCommit`, `TestATransactionThatHasReadAnErasedValueCannotStoreItAgain`.
