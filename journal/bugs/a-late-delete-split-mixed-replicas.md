# A late Delete was applied only by the replicas of 0.4.0

**Found by** a model that tested [the fix for expired devices](replicas-differed-over-an-expired-device.md) in a mixed cluster.

**How it showed.** A node stood still for two minutes during DELETEs of a flattened sensor, which expired meanwhile, and of live ones. Afterwards a count gave 1,040,000 or 840,000, depending on which voter was paused. Three voters of 0.4.0 agreed.

**Cause.** 0.4.0 passes over a device that it has dropped, and deletes the rest. The fix refused the whole command, and did not wait for the cluster's version.
Replicas of 0.4.0 differ only while some have dropped the device. Mixed ones differed from then on.

**Fix.** Only a checked Delete, which needs cluster version 6, brings the device back. Any other does as in 0.4.0. Always passing over an expired sensor would differ from a replica of 0.4.0 that has yet to drop its device.

**Test.** `TestADeletionPassesOverADroppedDeviceAsTheLastReleaseDoesUntilAnUpgradeIsFinal`. `TestADeletionIsTheSameWhetherOrNotAReplicaHasDroppedAnExpiredDevice` now sends a checked Delete.

**Cost.** The fault of 0.4.0 stays until the upgrade is finalized, as `TestReplicasAgreeOnADeletionOfAnExpiredDeviceBeforeAnUpgradeIsFinal` shows.
The Delete with which a leader gives up lost history is not checked either. A Bar comes just before it, and adds its devices again on every replica.
