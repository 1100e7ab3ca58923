# SET DEFAULT kept a gone key until COMMIT

**How it showed.** Under a deferred foreign key with `SET DEFAULT`, deleting the parent that the default names failed at `COMMIT`. In PostgreSQL the statement fails. No release had it.

**Cause.** All checks of a deferred key waited, but this one is part of the action.

**Fix.** After the action, no child may have the key that was given up. A default that names some other missing parent still fails at `COMMIT`, as it does in PostgreSQL.

**Test.** `internal/sql/testdata/postgres/actions.txt`.
