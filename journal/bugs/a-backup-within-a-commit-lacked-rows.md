# A backup that began within a commit lacked the rows that it moved

**How it showed.** A transaction moved rows to a new table, and its node died within the commit. A backup then had the rows in neither table.

**Found by** a model that tested the core.

**Cause.** The snapshot had the commit's rows, and its definitions were still pending.

**Fix.** In a `REPEATABLE READ` transaction, `shoal.definitions` fails with `58000` at such a snapshot, and the backup starts again.

**Tests.** `TestABackupTakesNoSnapshotBetweenACommitsRowsAndItsDefinitions`.

**Cost.** A backup waits for such commits, and fails if it finds no gap between them in two minutes.
