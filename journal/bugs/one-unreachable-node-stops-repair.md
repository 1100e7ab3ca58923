# One node that could not be reached properly stopped repair

**Found by** a review of the last release.

**How it showed.** A new node advertised an address that others could not dial, or was cut off from one leader. Ranges chose it again and again, or kept a learner there for good, and stayed at two voters.

**Cause.** A learner was dropped only if its node was down, and placement had no memory of failures.

**Fix.** A leader gives up a learner whose node has received nothing for 15 s, with a warning and an event. It then avoids that node for a while, as it does one that did not answer a claim. The node is told, and declines other leaders meanwhile.
Progress is counted for the whole node, since it loads its ranges in turn, and the wait doubles each time, so a slow link still gets there.

**Tests.** `balance`: `TestALearnerThatReceivesNothingIsGivenUp`. `policy`: `TestRepairTriesAShunnedNodeOnlyIfThereIsNoOther`, `TestADeadVoterTooManyIsDroppedAndNotMoved`.

**On the way.** A later run of the case failed. The meta range had got its fourth voter of five before a node died, and kept moving that one to the unreachable node, where three voters were enough. A voter too many is now dropped.

**Cost.** One small call a second for each learner.
