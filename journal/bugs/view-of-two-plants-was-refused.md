# A view with a branch for each plant was refused to a limited user

**Found by** a model that tested clients.

**How it showed.** A `UNION ALL` of their plant and another gave `42501`.

**Cause.** Each read was judged by itself.

**Fix.** The reads under a union are judged together, when it ends. Judging a whole statement so would have turned a join with a forbidden plant into an empty answer.

**Tests.** `TestALimitedUserReadsAViewWithABranchForEachPlant`.

**Cost.** None that was measured.
