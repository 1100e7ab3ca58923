# A failed dial hid a connection that worked

**Found by** a run of the whole suite on a crowded machine.

**How it showed.** `balance` `TestALearnerThatReceivesNothingIsGivenUp` failed, and then did so in 2 of 140 runs. A move to a node with a wrong address was refused for 90 s as "busy", though that node was connected to the leader.

**Cause.** A node sends on a connection that a peer made only if it has none of its own. One that was still being dialled counted as its own. When that dial failed, the peer's connection was only read,
and the peer had no reason to make another. So whether such a node could be reached depended on who dialled first.

**Fix.** The peer's connection is kept as a spare, and takes the place of a link whose dial fails.

**Tests.** `transport` `TestAFailedDialFallsBackOnThePeersOwnConnection`. The test of `balance` is unchanged.

**Cost.** None.
