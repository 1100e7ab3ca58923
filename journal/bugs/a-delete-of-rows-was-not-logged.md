# A DELETE of rows left no entry in the audit log

**How it showed.** 42,001 work orders were deleted, and the log did not say by whom.

**Found by** the review of 0.5.0 (with no case).

**Cause.** Only `TRUNCATE` and the deletion of readings were logged.

**Fix.** A `DELETE` of 100 rows or more stores its entry first, and smaller ones are sampled. See [the decision](../safe-defaults.md).

**Test.** `TestADeleteOfRowsIsInTheAuditLog`.
