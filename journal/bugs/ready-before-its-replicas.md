# `/ready` answered 200 on a node that had none of its replicas back

**Found by** the review before this round.

**How it showed.** One node at a time got a copied or empty folder, and the next followed once `/ready` answered, as the docs said. Ranges lost their majority for good with every node running.

**Cause.** Readiness looked only at replicas that exist and work. Those that were out of date, were learners or were absent were in no list. `shoal status` went by gossip alone.

**Fix.** A node is not ready while it has an out-of-date replica, or a learner that a range short of voters waits for. After a start it also asks the cluster which ranges list it, or a node
that it displaced, until it has them all. If the cluster cannot say, it is not ready. `shoal.ranges.problem`, the console and the metric share one rule, which now counts a voter that lacks its replica as missing.

**Tests.** `balance`: `TestANodeIsReadyOnlyOnceItsReplicasAreBack`. `backend`: `TestARangeIsWeakIfOneLossWouldStopIt`.

**With a new address.** An emptied node that also had a new peer address was still ready at once. A new node now waits for the ranges of any older node of its machine that does not answer
(`node`: `TestAnEmptiedNodeWithANewAddressIsReadyOnlyOnceItsReplicasAreBack`). So one that is added beside a stopped node waits until that is back or replaced.

**What is left.** With a new machine name too, it cannot be told from an added node. Nor is it recognised after a restart, since then any node would wait for its stopped neighbours.
The docs say to watch `shoal status` then.

**Cost.** One survey of the ranges for each probe, until the first that succeeds.
