# A commit whose node died destroyed the writes of the next 13 s

**How it showed.** Found by a tester, a model that wrote none of the code. A transaction replaced a table and wrote a row elsewhere, and its node was killed. Others saw that row, and wrote to the table.
When another node finished the commit, 119 of 226 acknowledged writes were gone. It came with [the commit in steps](failed-commit-dropped-the-table.md).

**Cause.** A pending commit claimed its names against other definitions, and not against writes.

**Fix.** No write is admitted to a table that a pending commit will drop or replace, or whose rejected readings it will.

**Tests.** `TestNoWriteIsAcknowledgedToATableThatACommitIsDestroying`.

**Cost.** Such writes get `40001` or 503 while the commit runs, and for 10 to 15 s after its node dies, also if it then fails.
