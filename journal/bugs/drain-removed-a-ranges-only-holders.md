# A drain removed the nodes that held a range

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A range moved while one of its old nodes was down. Its three new nodes then stopped, and the old one returned. `shoal drain` removed two of the three at once, and said that their
folders could be deleted. When all were started again, the range had no majority, and a recovery lost 100 acknowledged readings.

**Cause.** A drain ends when no range lists the node. The only replica that answered was the stale one, so the list was out of date.

**Fix.** The list counts only if every range has a leader and most voters that answer with a replica, and none is what a missed split has left.
A drain that lacks this for 30 s is called off, and says why. In the same case the drains now remove nothing, and all 100 readings are there.

**On the way.** The first fix asked only for a leader. Another tester paused one through two moves, and it still claimed to lead: that lost the readings in 5 of 32 runs.
That fix also took a node's own word that it was empty. A node whose disk has failed lists no replica either, so that shortcut was removed, with its test.

**Tests.** `TestOnlyRangesThatALeaderVouchesForShowThatANodeIsEmpty` covers the check. The whole case takes eight nodes, and was run only by hand, before and after.

**Cost.** No drain ends while any range has no leader or no majority. `shoal recover --lost` still removes a node.

**The listing itself.** `shoal.ranges` showed those stale members, since the directory was asked only for keys that no replica had. It is now also asked while any range has no leader
(`TestAReplicaThatMissedAMoveDoesNotNameItsRangesVoters`). If the meta range is down too, that costs a listing 0.5 s, and the node's own copy of the directory is all it has.
