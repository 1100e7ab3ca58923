# A drained node had the id 0 in cluster.json

**Found by** a model that reviewed the operator's tools.

**How it showed.** A reopened local cluster listed its drained nodes with the id 0.

**Cause.** The id came from `/ready`, which a drained node never answers.

**Fix.** It comes from the row of the node's machine in `shoal.nodes`. The entry stays, since programs find a node by its place in the list.

**Test.** `TestReopenedClusterListsADrainedNodeByItsID`.

**Cost.** None.
