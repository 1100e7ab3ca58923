# A commit outlasted its advisory lock

**Found by** a model that tested 0.6.0 (R801, R802, R803).

**How it showed.** Two holders of one lock both committed: after a pause of the first one's node, and when a `COMMIT` with an unknown outcome released its lock at once.

**Cause.** The lock was checked before the commit, and nothing tied the two together.

**Fix.** Each kind of write depends on the lock in the step that makes it take effect.

| Write | Depends on |
| --- | --- |
| A definition | The lock's entry, in the version of the catalog that it follows |
| Readings, and up to 1,000 rows | A lease on the cluster clock, which ranges compare with the write's stamp. The lock does not pass on before it has run out |
| More rows, and any before cluster version 8 | The absence of the lock's verdict row, which whoever ends the lock inserts first |

A lock whose session has had `40003` is ended as a lapsed one is.

**What failed.** At first every commit had the verdict row. That made each a commit of two ranges. Then the release of a lock in doubt still wrote a verdict, and in R803's case the small tables' range was stalled too, so the lock never came free. Now it writes one only if a commit has used it.
The lease alone would not do for a large commit, which can outlast it, and which readers may put off for as long as its deadline allows.

**Tests.** `TestAWriteThatOutlastsItsAdvisoryLockSavesNothing`, `TestATransactionThatOnlyReadsIsToldOfItsLostLock`, `TestACommitThatStallsPastItsAdvisoryLockIsNotSaved`, `TestAWriteInDoubtCannotFollowTheNextHolderOfItsAdvisoryLock`, `TestAWritePastItsGuardAddsNothing`.

**Cost.** A read of the clock for each taking and renewal. After `40003` the lock passes on up to 8 s late. A holder's writes fail once the meta range has been down for 5 to 8 s, and its readings skip a `reorder_window`.
