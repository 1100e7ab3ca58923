# Reboots waited for a removed node

**Found by** a model that tested 0.6.0 (C803, K864).

**How it showed.** After `shoal recover --lost 3` on three machines, every reboot stopped the cluster, with the advice to bring node 3 back.

**Cause.** Only a dead voter was dropped with no replacement, and a removed node is not dead.

**Fix.** A leader drops a removed voter at once, and `shoal recover` returns only when no range or keeper counts on a lost node. It does not wait while a survivor runs 0.6.0.

**Tests.** `recovery`: `TestAfterARecoveryNoRebootWaitsForTheLostNode`. `TestACopyThatMissedASplitBringsBackThePiecesThatAreGone` no longer vouches.

**Cost.** The command takes until the keepers have changed, a second or two more.
