# A demoted node was ready during an election

**Found by** freezing the process of `node` `TestADemotedNodeIsNotReadyUntilItsReplacementVotes` at random, which makes every range elect.

**How it showed.** `/ready` said yes while a range that had dropped the node had two voters. A rolling reboot could then take that range's majority for a while.

**Cause.** A range with no leader was taken for one with no majority, for which nobody should wait. One such answer stood for the rest of the node's run.

**Fix.** A range with no leader is passed over only if a voter is silent, lacks its replica, or is awaited.

**Test.** `node` `TestADemotedNodeIsNotReadyDuringAnElectionOfTheRangeThatItLeftShort`.

**Cost.** None.
