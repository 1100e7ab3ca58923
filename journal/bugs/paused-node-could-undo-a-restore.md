# A paused node could set a sequence back after a restore had succeeded

**How it showed.** A restore left a paused node during its last step, did that step through another, and exited with 0. The first still had its `setval` or `ALTER SYSTEM` to run when it woke.

**Found by** a tester, a model that wrote none of the code, as a suspicion that the test bore out.

**Cause.** The step was taken for safe to repeat, which it is only until the cluster is in use.

**Fix.** The restore fails if its node falls silent in that step.

**Test.** `TestCommandsOutliveAPausedNode` runs the real import, backup and restore. A proxy pauses their node at a given statement, and wakes it when the command has ended.
The tester had noted that no test did that.

**Cost.** Such a restore must start again with a new cluster.
