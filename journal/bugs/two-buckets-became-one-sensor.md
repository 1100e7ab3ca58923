# Posts to two buckets became one sensor

**How it showed.** A value of 9999 that was posted to the bucket `test` became the highest of a sensor in `production`.

**Found by** the review of 0.5.0.

**Cause.** `bucket` and `db` were ignored.

**Fix.** The cluster keeps the first name, and answers 503 to those that an admin has not listed. See [the decision](../safe-defaults.md).

**Test.** `TestPostsToASecondBucketWaitForAnAdmin`, `TestOfFirstNamesOnSeveralNodesOnlyOneIsTaken`, `TestAnUpgradedClusterKeepsTakingTheNamesInUse`.
