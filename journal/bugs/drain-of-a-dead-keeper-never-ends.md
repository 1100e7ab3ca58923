# The drain of a dead keeper never ended in a cluster of five

**Found by** a review of the last release.

**How it showed.** `shoal drain` of a dead node waited for ever, though the node held no replica.

**Cause.** Gossip says `dead` before `draining`, so the choice of keepers kept the node, and counted its machine toward five.

**Fix.** Draining is taken from the meta range. Five keepers of which two are dead become three that work. `shoal status` shows which nodes are keepers.

**Tests.** `balance`: `TestADeadKeeperOfFiveIsDrained`. `meta`: `TestChooseKeepers`.

**Cost.** None.
