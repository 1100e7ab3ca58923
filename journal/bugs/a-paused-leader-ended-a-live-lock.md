# A paused leader of the meta range ended a live transaction's lock

**Found by** a model that tested the fixes to locks and to two histories. Release 0.4.0 has it too.

**How it showed.** A transaction on a healthy node held `LOCK TABLE`, and the meta range's leader was paused for 13 s. When that woke, the transaction got `40001`, though it had renewed its lock all along. Pausing a follower did no harm.

**Cause.** The sweep ran as soon as the node woke. It still took itself for the leader, and its catalog had none of the renewals.

**Fix.** Before it ends a transaction, the sweep takes a snapshot, which brings its catalog up to date. It spares a lease whose end has moved.

**Test.** `TestALeaderThatSleptThroughItsRenewalsEndsNoLock`.

**Cost.** One read of the clock for each sweep that finds a lapsed lease.
