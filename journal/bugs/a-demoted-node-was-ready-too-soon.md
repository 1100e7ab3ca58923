# A demoted node was ready while its range still had two voters

**Found by** a tester who rebooted four machines in turn by `/ready`, each for longer than `--dead-after`, while ranges moved. It was never released.

**How it showed.** A range refused reads and writes for the whole of the next machine's reboot, 8 s in that run. The manual says that such a cluster serves throughout.

**Cause.** A silent voter is dropped before its replacement has caught up. The returning node waited only if it could itself be the third voter. With a learner on another node, it was ready at once.
With real amounts of history, that is the usual course of a reboot from four machines on.

**Fix.** A node is not ready while a range that it held at its start has gone on without it, and has a learner and under three voters.
Waiting for every short range would take healthy nodes from their clients whenever another's replicas are rebuilt.

**Tests.** `node`: `TestADemotedNodeIsNotReadyUntilItsReplacementVotes`.

**Left.** A node whose process restarts once more during that copy has forgotten which ranges it held. `shoal status` still lists them.
