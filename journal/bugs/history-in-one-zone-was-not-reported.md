# History that lay in one of three zones was not reported

**How it showed.** A cluster grew into two further zones. All was said to be well while every file was still in the first.

**Found by** a model that tested zones and machines.

**Cause.** The status counted copies, wherever they were.

**Fix.** [History lies on its voters](../history-on-voters.md). A range stays reported as crowded until its new voters have the files, and only copies on voters count.

**Tests.** `TestHistoryThatLiesElsewhereIsReportedAndGoesToItsVoters`, `TestHistorySurvivesWithAMajorityOfItsVotersAfterMovesAndMerges`.

**What failed.** Nothing else was tried.

**Cost.** That of the new placement.
