# All three copies of history stayed on one machine

**How it showed.** Two nodes were restarted on the machine of a third. The voters moved apart, the files did not, and the status showed nothing.

**Found by** a model that tested zones and machines.

**Cause.** Bins had rules of their own for spreading, and never looked at machines again.

**Fix.** [History lies on its voters](../history-on-voters.md), so the rules and the reports for voters hold for it.

**Tests.** `TestHistorySurvivesWithAMajorityOfItsVotersAfterMovesAndMerges`.

**What failed.** Nothing else was tried.

**Cost.** That of the new placement.
