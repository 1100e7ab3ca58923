# Two restores doubled a table's rows

**How it showed.** Two runs of `restore --table` at once left a table with no primary key open with 200 of 100 rows, and one of them succeeded.

**Found by** a model that tested the fixes to the operator's tools.

**Cause.** Both found the table empty, closed the same one, and loaded rows by its name.

**Fix.** A restore gives even a table that it keeps a new id, and each session that loads or counts rows is confined to that id.

**What failed.** That alone left one round in 30 wrong, as the restore looked its ids up by name after its commit. Its session now remembers those that the commit issued.

**Test.** `TestOfTwoRestoresOfATableOnlyOneLoadsIt`.

**Cost.** One more function, `shoal.load_restore`. Tables of rows are closed, and so guarded, only once an upgrade is finalized.
