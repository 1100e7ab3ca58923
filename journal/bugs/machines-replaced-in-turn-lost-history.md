# Replacing machines one at a time lost all sealed history

**How it showed.** Three machines were replaced in turn, each once every node was ready. The new nodes had no segment.

**Found by** a model that tested the storage of readings.

**Cause.** Voters left a dead node after 20 s, and its files after ten minutes. Readiness counted only the copies that had been ordered, and then stayed true.

**Fix.** A node becomes a voter only once it has the files, and is not ready while one of its voters lacks any. See [History lies on its voters](../history-on-voters.md).

**Tests.** `TestEveryMachineOfALoadedClusterIsReplacedByReadinessAlone`.

**What failed.** Giving a dead node's bins away with its voters passed the case, and was landed first. It left two systems of placement.

**Cost.** A new node is ready later.
