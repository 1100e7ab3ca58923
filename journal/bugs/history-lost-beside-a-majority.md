# Sealed history was lost while its range kept a majority

**How it showed.** Three of nine nodes were lost, at most one of them a voter. The range took writes, and its history gave `58000` for good.

**Found by** a model that tested the storage of readings.

**Cause.** Files lay on the three nodes of a bin, which had nothing to do with the voters.

**Fix.** [History lies on its voters](../history-on-voters.md). Bins no longer place anything.

**Tests.** `TestHistorySurvivesWithAMajorityOfItsVotersAfterMovesAndMerges`, `TestHistoryThatLiesElsewhereIsReportedAndGoesToItsVoters`, and the simulation's `TestSeals`.

**What failed.** See that entry.

**Cost.** Moves and repairs copy history, and take as long as that does.
