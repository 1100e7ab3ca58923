# The first of two histories could not be chosen

**Found by** a model that tested the core.

**How it showed.** `shoal recover` found no replica of the meta range.

**Cause.** The returning node deleted the replicas that had not diverged and had been replaced. Choosing its history gives up the nodes that hold the other copies.

**Fix.** A node with a stopped replica deletes no other. A replica that has missed a leap is kept for 10 s, so that the others can find out first. Stopping all of the node's replicas was rejected: ranges that never diverged would lose a voter.

**Tests.** `TestANodeWithALostHistoryKeepsItsOtherReplicas`.

**Cost.** A replaced node that missed a bare majority's restart frees its old replicas 10 s later.
