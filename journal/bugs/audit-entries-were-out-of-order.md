# One session's audit entries were out of order

**Found by** the tests, on a crowded machine.

**How it showed.** `TestTheAuditLogHasOverwritesAndEndsATransactionWithItsCommit` once listed two statements among those of the transaction before them, just after its node had started.

**Cause.** The log is sorted by the node's idea of the cluster's time. That probably stepped back by some milliseconds. The failure was not repeated.

**Fix.** A node dates each entry after its last, unless the time has gone back by a second or more.

**Tests.** `TestEntriesKeepTheirOrderWhenTheTimeStepsBackALittle`.

**Cost.** An entry's time can be up to a second late.
