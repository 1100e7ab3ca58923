# An UPDATE that started again erased a column that was added meanwhile

**Found by** a review of the last release.

**How it showed.** A slow `UPDATE` of keys met a row whose key had changed, after another session had added and filled a column. It succeeded, and the column was NULL in every row.

**Cause.** The statement took a new snapshot and kept its plan. It checked only the ids of its tables, so it read and moved rows without the new column.

**Fix.** A running statement gets a new snapshot only through `renewSnapshot`, which demands that every table and view of its plan is the same there, and checks the role again.
Otherwise it fails with `40001`.

**Test.** `TestRestartedStatementKeepsAColumnThatWasAdded`, which also replaces a view.

**What was set aside.** Planning again could change the columns of `RETURNING`, which the client has been sent by then.

**Cost.** A lone statement can get `40001` when a definition and a change of key both overtake it.
