# Replicas could differ over a device that had just expired

**Found by** a property test that gives replicas one log and different schedules, and by reading for the same mistake. It was not seen on real nodes.

**How it showed.** One replica stored a write's note of reliance, and the other did not. Worse, and also in 0.4.0: a Delete that named a flattened sensor, which had expired since, was refused by one replica and applied by the other.
The readings of the command's other sensors were then deleted on only one.

**Cause.** Each replica drops an empty device at its own moment, after a save. These commands passed over a device that was gone, but checked one that was empty.

**Fix.** They add the device again, as writes do. So every replica does what one that has yet to drop it does, which is the usual outcome in 0.4.0.

**Test.** `TestADeletionIsTheSameWhetherOrNotAReplicaHasDroppedAnExpiredDevice` and `TestARelianceIsTheSameWhetherOrNotAReplicaHasDroppedAnExpiredDevice`. The property test met the second in one history of 300. A first fix missed a table that the range no longer holds, which showed in one of 1,200.

**Cost.** No format changes. A replica that still runs 0.4.0 can go either way, as before. [The fix now waits for the upgrade to be finalized](a-late-delete-split-mixed-replicas.md).
