# An alert missed the first refused post

**How it showed.** The count of replies with status 415 had no series until it was 1, so `increase` had no rise to see.

**Found by** a model that tested the operator's tools, in `/metrics`. No Prometheus was run.

**Cause.** A counter with labels starts each series at its first count.

**Fix.** The series of statuses and errors that `deploy/alerts.yml` names start at zero.

**Test.** `TestTheCountsThatAlertsWatchStartAtZero`.

**Cost.** Four more series on each node.
