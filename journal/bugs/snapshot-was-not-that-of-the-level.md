# A transaction's snapshot was not always that of its level

**Found by** a review of the last release.

**How it showed.** `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1` fixed no snapshot. A level that was set under a savepoint and rolled back left its snapshot to a `READ COMMITTED` transaction.

**Cause.** A query that reads no table took no snapshot, and a rollback restored the level alone.

**Fix.** At that level, a transaction's first query takes the snapshot, whatever it reads. Changing the level under a savepoint fails with `25001`, as in PostgreSQL.

**Test.** `TestAnyQueryFixesTheSnapshotOfRepeatableRead`.

**Cost.** That first query reads the clock. A lone `SELECT 1` still does not.
