# After a recovery, blocks of the lost writes overlapped new ones

**Found by** a review of the last release.

**How it showed.** A scan gave 7,920 readings with 7,813 distinct times, out of order, and a count gave 8,160.

**Cause.** Blocks may reach a disk ahead of the log, because all replicas cut the same ones. A recovery starts another history, which cuts other blocks over the same times.

**Fix.** The revival deletes every block and rollup past what its own state has archived, in the same commit as that state. A snapshot keeps no history of a replica whose generation
is a recovery's leap behind it. The term leaps too, so that a follower's copy of the lost history matches no entry of the new one.

**Tests.** `replica`: `TestARecoveryDeletesHistoryThatCameAheadOfTheLog`, `TestAReplicaFromBeforeARecoveryLeavesNoHistoryToItsSuccessor`.

**Cost.** A revival makes one seek for each sensor and partition, and the node's saves wait for that. A replica that is replaced after 1,024 changes to its range pulls all history again.
