# A user of the role write truncated readings

**Found by** a model that tested the core, reading how a statement waits for its locks.

**How it showed.** An admin's transaction dropped a table of rows, and gave its name to a table of readings. A writer's `TRUNCATE` of that name waited for the commit, and then emptied the readings, which takes an admin. Release 0.4.0 does the same.

**Cause.** The plan chose the rights, and the way to empty each table, by the table's kind. After the wait the statement looked the names up again, and kept those choices.

**Fix.** `TRUNCATE` and `LOCK TABLE` get `40001` if a name has passed between rows, readings and rejected readings since they were planned.

**Tests.** `TestATruncationSparesAnotherKindOfTableThatTookTheNameWhileItWaited`.

**Cost.** An admin's statement must be sent again in that case too.
