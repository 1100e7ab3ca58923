# A lone UPDATE ... RETURNING got 40001 if the driver asked for one row

**How it showed.** Four clients raised one counter through asyncpg's `fetchval`, outside any transaction, and 115 of 200 calls failed. A review of the last release found it.

**Cause.** Under a row limit the server did not look for the following `Sync`, so the statement ran as part of a transaction, whose `RETURNING` was sent before its commit.

**Fix.** If `Sync` is next and no block is open, the statement is a transaction by itself under a limit too. Rows past the limit are dropped, as the `Sync` ends the portal.

**Test.** `TestLoneUpdateUnderARowLimitMeetsNoConflict`.

**Cost.** None.
