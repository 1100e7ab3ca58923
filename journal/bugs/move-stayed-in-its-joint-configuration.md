# A move under one broken link stayed in its joint configuration

**How it showed.** Two voters could not reach each other, and the third, which led, was moved to a node with syncs of 300 ms. The move did not end, and the range refused writes.

**Found by** a tester, a model that wrote none of the code.

**Cause.** The outgoing leader handed over to a voter that needed the slow node's vote, and won the next election itself. Its second of looking for a successor began anew with each term.

**Fix.** That second outlasts the term, so the leader then leaves the joint configuration itself.

**Test.** `TestALeaderMovesToASlowDiskWhileItsFollowersAreApart`.

**What remains.** With syncs of about 1 s, the range leaves the joint configuration, but may keep no leader until the link or the disk is mended: each of the two voters that are apart needs the slow vote
(`TestALeaderMovesToAVerySlowDiskWhileItsFollowersAreApart`, expected to fail). Spacing campaigns by the voters' reported lag was tried, and changed nothing.

**Cost.** None measured.
