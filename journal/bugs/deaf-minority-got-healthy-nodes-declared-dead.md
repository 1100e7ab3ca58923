# A deaf minority got healthy nodes declared dead, and then stopped the clock

**How it showed.** Ten of 40 nodes heard nothing from the rest. Healthy nodes became `dead`, and after 35 s every statement on every healthy node got `58000`.

**Found by** a tester, a model that wrote none of the code.

**Cause.** The [fix for a node with one link](leader-with-one-link-kept-leading.md) made a node stop its beat if it had lost most of its neighbours. In a ring, most of a healthy node's six may be faulty.
A healthy keeper was then replaced by a deaf node, since newcomers were asked only when the set grew. With three deaf keepers, the clock had no majority.

**Fix.** The rule holds only up to 16 members, where each beats to all, and counts against all members, so no node of a connected majority can trip it.
Every change of keepers asks the new set first. Newcomers and a majority must answer, and a set with a silent member must have as many that answer as the old one.
The meta range needed no change: a voter joins only after it has taken entries, and one leaves only if most of the rest are caught up.

**Tests.** `TestAConnectedMajorityKeepsBeating`, `TestKeepersChangeOnlyTowardsNodesThatAnswer`.

**Cost.** A deaf node in a cluster of over 16 stays `live` again (`TestADeafNodeOfALargeClusterCountsAsDown`, expected to fail). A change of keepers waits 1 s for each silent node that it asks.
If about five live nodes that it would choose first are silent, the old set stays.
