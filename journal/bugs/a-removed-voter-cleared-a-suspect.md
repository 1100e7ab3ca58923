# Before ranges had lives, a removed voter cleared a suspect

**Found by** a model that tested 0.6.0, by reading (K821).

**How it showed.** In the replica's test cluster at version 6, a rolled-back voter and one that was behind elected a leader, though their range had moved to other nodes.

**Cause.** The third of the old voters answered that its log was empty. The test for this passed by accident at both versions, since that node exposed the rollback.

**Fix.** A voter that has given its replica up says so, and counts as absent. A replica that is behind asks the newest members that it has heard of, in place of its own.

My first version let such an answer count for following a leader, and never for voting. After a power cut, a range then waited for ever for the vote of a member that had missed both a move and the first lives. Four of 2,300 seeds showed that.

**Tests.** `replica`: `TestARemovedVoterClearsNoSuspect`, which now fails if the rollback is exposed, `TestARebootedVoterThatMissedAMoveCatchesUp` and `TestAVoterThatMissedAMoveAndFinalizingHelpsToEndAPowerCut`.
