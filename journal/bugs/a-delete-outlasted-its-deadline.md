# A DELETE outlasted its deadline, and a savepoint an advisory lock

**Found by** a model that tested the fixes (N1043, N1042).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A node that stood still during a `DELETE`'s scan deleted readings after the deadline, when they had been seen and acknowledged again | The statement built its author by hand, without the deadline and the connection | It takes the session's. It looks at both after the scan, and each command carries the earliest of the deadline, the lease, and 5 s after the last look |
| After `55P03`, `ROLLBACK TO SAVEPOINT` let the transaction commit beside the lock's next holder | The loss was reported once, and then forgotten | It stays with the transaction. Every later statement and the commit get it |

At first psycopg still reported a commit. It passes over the error of its `RELEASE`, and a `COMMIT` of a failed transaction raised none. Now that one does.

**Cost.** One read of the clock for a `DELETE` of readings.

**Tests.** `TestADeleteThatWasGivenUpAfterItsScanDeletesNothing`, `TestADeleteWhoseNodeStandsStillAfterItsLastCheckDeletesNothing`, `TestNoSavepointRevivesATransactionThatHasLostItsLock`.
