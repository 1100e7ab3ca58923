# `/ready` answered 200 on a node that had none of its replicas back

**Found by** a review of the last release.

**How it showed.** One node at a time got a copied or empty folder, and the next followed once `/ready` answered, as the docs said. Ranges lost their majority for good with every node running.

**Cause.** Readiness looked only at replicas that exist and work. Those that were out of date, were learners or were absent were in no list. `shoal status` went by gossip alone.

**Fix.** A node is not ready while it has an out-of-date replica, or a learner that a range short of voters waits for. After a start it also asks the cluster which ranges list it, or a node
that it displaced, until it has them all. If the cluster cannot say, it is not ready. `shoal.ranges.problem`, the console and the metric share one rule, which now counts a voter that lacks its replica as missing.

**Tests.** `balance`: `TestANodeIsReadyOnlyOnceItsReplicasAreBack`. `backend`: `TestARangeIsWeakIfOneLossWouldStopIt`.

**With a new address.** An emptied node that also had a new peer address was still ready at once. A new node now waits for the ranges of any older node of its machine that does not answer
(`node`: `TestAnEmptiedNodeWithANewAddressIsReadyOnlyOnceItsReplicasAreBack`). So one that is added beside a stopped node waits until that is back or replaced.

**After a restart, or with a new machine name.** Only a node's first run waited, and only for its own machine. The identity now says that a node is a newcomer until its check has passed
once, which it also tries unasked. With a new machine name it cannot be told from an added node, so every newcomer waits for any silent older voter whose place it could take.
It does not wait for a span that a recovery has given up. `TestAnEmptiedNodeWithANewAddressIsNotReadyAfterARestartEither`, `TestANewNodeDoesNotWaitForOneWhosePlaceItCannotTake`.

**After a plain restart.** A tester, a model that wrote none of the code, saw 200, 503 and then 200 from a node that had missed many writes, and a rolling restart that went on at the first 200 cost ranges
their majority. A replica was compared only with its own log. The survey now says how far each range has applied, and the node's voters must reach that within half a second.
`TestARestartedNodeIsReadyOnlyOnceItHasWhatItMissed`.

**A keeper with no replica.** The same tester emptied three such keepers within 4 s, each ready at once, and the clock lost its majority for good. A newcomer now calls the keepers too, and waits until
a silent one is replaced, or it is a keeper itself. Without that last rule, a fifth machine beside a dead one was never ready. `TestAnEmptiedKeeperWithNoReplicaIsReadyOnlyOnceTheClockCanLoseAnother`. `shoal status` still has no line for a clock that lacks keepers.

**Cost.** One survey of the ranges for each probe, until the first that succeeds, and one for each node that joins. A node that is added while another is down is not ready until that one is
back or replaced, which takes `--dead-after` and the repair. It answers clients meanwhile. The identity gains a field, which older folders lack.
