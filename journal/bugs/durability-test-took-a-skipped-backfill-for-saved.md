# The test of durability took a skipped backfill for a saved one

**Found by** running `durability` with more clusters: 1 of 204 failed.

**How it showed.** A replica lacked 8 readings of one sensor, all of one backfill. It looked like lost data.

**Cause.** The test was wrong. A range skips a backfill of a sensor whose corrections have changed since its times were found vacant, and says so. The router then looks again, and sends it anew.
The test ignored that answer, as its client was a sensor's only writer. But a `Reclaim` of expired tombstones changes the corrections too, and a new leader proposes those at once.

With all backfills on one sensor, many small deletions, and 40 ms before each backfill is sent, 28 of 30 clusters failed in the same way, after such an answer.

**Fix.** If a backfill is skipped and a `Reclaim` has named its sensor, the test reads whether an earlier copy was saved, and if not sends it again. Under the same load none of 30 clusters fails.

**Test.** `durability` `TestEveryReplicaHasWhatWasAcknowledged`.

**Cost.** None. The product is unchanged.
