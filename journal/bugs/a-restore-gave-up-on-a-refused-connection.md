# A restore gave up on a refused connection

**How it showed.** One restore of 21 under faults ended so. It repeats when all nodes restart, and only the first is up as the restore begins. With one or two of three killed at random, 45 of 45 were right.

**Found by** the model that made the independent check, and repeated by a model that tested the fixes to restores and roll-ups, and wrote none of them.

**Cause.** A failed connection had the error of the last node alone. So a node that was down hid another's answer that it was starting, and the cluster passed for a wrong address.

**Fix.** A node's own answer comes first, and counts as having reached the cluster. That holds for every command that retries.

**Tests.** `TestWorkWaitsForAClusterOfWhichOneNodeIsStartingAndTheOthersAreDown`.

**Cost.** None. A command that no node has ever answered still fails at once, with nothing changed. The first run's log is gone, so it may also have been that.
