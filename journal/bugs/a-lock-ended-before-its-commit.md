# A lock ended before its commit

**Found by** a model that tested locks and corrections, and wrote none of the code.

**How it showed.** A transaction renamed a table, rewrote a column and gave the name back. An `INSERT` that waited for it was acknowledged and lost its value, in 10 of 10 rounds.

**Cause.** A commit worked its locks out again from its net change, and gave up the others before it saved anything. It had to, since readings could not pass their own transaction's lock.

**Fix.** The list of locks only grows. Readings carry their transaction's key.

**Tests.** `TestEveryLockHoldsUntilTheLastStepOfItsCommit`, and the story `ofLock` of `shoal torture`.

**Cost.** A commit whose locks were all rolled back to a savepoint changes the catalog twice, not once, and fails if they have lapsed.
