# A drain removed the nodes that held a range

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A range moved while one of its old nodes was down. Its three new nodes then stopped, and the old one returned. `shoal drain` removed two of the three at once, and said that their
folders could be deleted. When all were started again, the range had no majority, and a recovery lost 100 acknowledged readings.

**Cause.** A drain ends when no range lists the node. The only replica that answered was the stale one, so the list was out of date.

**Fix.** The list counts only if every range has a leader that answers, and none is what a missed split has left. Otherwise the node itself must answer that it has no replica.
A drain that gets neither for 30 s is called off, and says why. In the same case the drains now remove nothing, and all 100 readings are there.

**Tests.** `TestOnlyRangesThatALeaderVouchesForShowThatANodeIsEmpty` and `TestOnlyANodeThatAnswersSaysThatItIsEmpty` cover the two checks. The whole case takes eight nodes, and was run only by hand, before and after.

**Cost.** A node that is down cannot be drained while any range has no leader. `shoal recover --lost` still removes it.

**The listing itself.** `shoal.ranges` showed those stale members, since the directory was asked only for keys that no replica had. It is now also asked while any range has no leader
(`TestAReplicaThatMissedAMoveDoesNotNameItsRangesVoters`). If the meta range is down too, that costs a listing 0.5 s, and the node's own copy of the directory is all it has.
