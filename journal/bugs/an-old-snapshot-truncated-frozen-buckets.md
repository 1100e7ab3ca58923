# An old snapshot truncated frozen buckets without CASCADE

**Found by** the model that fixed the locks and corrections, from a tester's lead.

**How it showed.** A `REPEATABLE READ` transaction began before a table first freed readings. Its plain `TRUNCATE` emptied the roll-up.

**Cause.** The need for `CASCADE` was judged by the snapshot's catalog. The lead itself, a freeing between the statement and its commit, is harmless by reading: the lock keeps the freezer out.

**Fix.** Such a transaction judges it again by the newest catalog, once it has the lock.

**Tests.** `TestATruncationFromAnOldSnapshotEmptiesNoFrozenBuckets`.

**Cost.** One read of the clock.
