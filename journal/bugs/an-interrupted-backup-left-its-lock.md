# An interrupted backup left its lock

**Found by** a model that reviewed the operator's tools.

**How it showed.** A backup that was interrupted as it started left its lock, which keeps a pruning away for ten minutes.

**Cause.** A `Put` that fails may still take effect, and only a lock whose `Put` had succeeded was deleted.

**Fix.** The first `Put` gets 2 s to end after an interruption, so that it does not pass the deletion. One that fails is deleted too. A pruning takes its lock in the same way.

**Test.** `TestABackupThatEndsAsItStartsLeavesNoLock`.

**Cost.** If the store does not answer, Ctrl-C takes up to 4 s at that point, and the lock may still be left to lapse.
