# A leader that reached one voter kept leading, and a deaf node stayed live

**How it showed.** A leader was cut off from three of four other nodes. Every write through those three was refused for as long as that lasted. Such a node, or one that heard nothing, stayed `live`, so its replicas were never rebuilt.

**Found by** a tester, a model that wrote none of the code.

**Cause.** The voter that still heard the leader refused the other's campaign. In gossip, any new beat made a node live, whoever passed it on and whatever the node heard.

**Fix.** A frame lists the peers that its sender has been out of touch with for 2 s. A leader hands over to a voter that has reached strictly more voters for 2 s, and the balancer cannot move leadership to one that reaches fewer.
In a cluster of up to 16, a node that hears nobody, or half of all members only through others, stops raising its beat. The first rule [went further, and was unsound](deaf-minority-got-healthy-nodes-declared-dead.md).

**Tests.** `TestALeaderHandsOverToAVoterThatReachesMoreVoters`, `TestANodeThatHearsFewOthersCountsAsDownUntilItHearsThem`. Against needless change: `TestADeadVoterMovesNoLeadership`, `TestNodesThatAllHeardNobodyMeetAgain`, `TestTheLastTwoNodesKeepEachOtherUp`.

**What remains.** A node that is no voter, and cannot reach a leader that reaches all its voters, still refuses that range's writes: nothing passes them on. Gossip keeps a node live that hears all
and is heard by few, or that is deaf or has one working link in a cluster of over 16, although a leader there hands over to a voter that reaches more. `TestWritesOutlastACutBetweenTheLeaderAndOneNode` and `TestANodeThatOnlyOneOtherHearsCountsAsDown` show these, and are expected to fail.

**Cost.** A flag and a list in the replicas' frame header, of a byte or two for each peer that is out of touch. The replicas of a node that is cut off for `--dead-after` are now rebuilt.
