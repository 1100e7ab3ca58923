# A REPEATABLE READ transaction tried for ever to lock a renamed table

**Found by** a model that tested the core, running pairs of definitions in two sessions.

**How it showed.** Another session renamed a table after the transaction's snapshot. The transaction's `TRUNCATE` of it then never ended, and kept writing the catalog. `DROP` and `RENAME` take their locks in the same way. Release 0.4.0 does the same.

**Cause.** The lock checked by id that the table still existed, and then locked whatever had its name. The statement, whose catalog is fixed, found its own table unlocked, and asked again.

**Fix.** Under a fixed snapshot, the name must still stand for the same table, or the statement gets `40001`, as its commit would have.

**Tests.** `TestARepeatableReadCannotLockATableThatWasRenamedSinceItsSnapshot`. `TestARepeatableReadLocksMoreTablesBesideOneThatItHasRenamed` guards the transaction's own renamings.

**Cost.** None.
