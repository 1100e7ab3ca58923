# `shoal.merge` chased a range that the balancer kept moving

**How it showed.** On 18 nodes under load, one merge took 53 s, with 9 moves of the neighbour and 8 of the range itself.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Only a range that got an order was held in place, and that was the one that moved.

**Fix.** A merge by hand tells both leaders to hold their ranges, and repeats that every second, since a hold ends with its leader. Repairs still go ahead.

**Test.** `TestAMergeByHandHoldsTheRangeThatItsNeighbourMovesTo`.

**What failed.** A first test passed without the fix: a full disk did not stop its merge, whose last order holds the range anyway. It now stops a node.

**On the way.** In the rerun, one merge in ten got `22023` after its moves. By reading, the leader's own replica of the neighbour had yet to apply the last one. Such a merge is now worked out again (`TestAMergeThatItsLeaderFindsUnalignedIsWorkedOutAgain`).

**Cost.** One more kind of message between nodes. After a merge that fails, both ranges stay in place for a minute.
