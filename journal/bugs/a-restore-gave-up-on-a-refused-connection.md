# A restore gave up on a refused connection

**How it showed.** One restore of 21 under faults ended so, and its log is gone. With one or two of three nodes killed at random, 45 of 45 were right. It repeats only if all nodes are down as the restore first connects, and it has then changed nothing.

**Found by** the model that made the independent check.

**Cause.** Retries waited for nodes only once the cluster had answered.

**Fix.** A restore first gives nodes that refuse connections 10 s.

**A wrong guess.** The first guess was that one node's refused connection hid another's answer that it cannot confirm a login yet. The code had that fault, and a node's own answer now comes first and counts as having reached the cluster. But real nodes did not show it, since they take a known password while they start.

**Tests.** `TestARestoreWaitsForAClusterThatIsRestarting`, `TestWorkWaitsForAClusterOfWhichOneNodeIsStartingAndTheOthersAreDown`.

**Cost.** A restore to a wrong port fails 10 s later.
