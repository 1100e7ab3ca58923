# A recovery gave up history that the bucket had

**How it showed.** The surviving voter had missed a move to another bucket. Its segments were given up, although the new bucket had them all.

**Found by** a model that tested the operator's tools.

**Cause.** A file was looked for only where the replica named it.

**Fix.** A recovery looks for each lost file in every archive, by its id, and names it there.

**Tests.** `TestARevivedReplicaThatMissedAMoveToTheBucketFindsItsHistoryThere`.

**What failed.** Nothing else was tried.

**Cost.** History of an archived table is not given up while the present bucket does not answer.
