# Freezing lost a bucket that queries could read

**Found by** a model that tested [freezing in pieces](freezing-took-each-leader-past-its-memory.md). It was never released.

**How it showed.** `duration_in` of a `state_agg` with 8 million changes in one bucket answered while its readings were there. Once those were freed, it gave `22000` for good.

**Cause.** A state that did not fit a replica's page of 56 MiB was frozen as failed, on the belief that its queries had failed too. But a query computes on the replica, and sends only the result.

**Fix.** Such a state is read in halves of its time and joined, so the part is the one that a single read would give, and a mending sees no cut. No limit of size marks a part as failed any more. One that does not fit the node's memory waits, and `shoal status` says so.

**Test.** `TestABucketWithMorePeriodsThanAReplicaGivesAtOnceIsFrozenWhole`.
