# Before ranges had lives, a removed voter cleared a suspect

**Found by** a model that tested 0.6.0, by reading (K821).

**How it showed.** In the replica's test cluster at version 6, a rolled-back voter and one that was behind elected a leader, though their range had moved to other nodes.

**Cause.** The third of the old voters answered that its log was empty. The test for this passed by accident at both versions, since that node exposed the rollback.

**Fix.** A voter that has given its replica up says so, and its answer elects nobody. It still lets the asker follow a leader. Without that, a rebooted voter that had merely missed a move could never learn of it.

**Tests.** `replica`: `TestARemovedVoterClearsNoSuspect`, which now fails if the rollback is exposed, and `TestARebootedVoterThatMissedAMoveCatchesUp`.

**Left.** At version 6, such a voter can still follow a leader of the old voters that was paused throughout. From version 7, lives rule that out.
