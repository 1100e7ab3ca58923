# A bucket that was set in a transaction was shown, but not used

**Found by** a model that tested clocks, buckets and sequences.

**How it showed.** `SHOW shoal.archive` named the new place, while history went on to the earlier one. Once that was cleared, 200,000 readings were gone.

**Cause.** A commit carried the settings over, and not the list of places that goes with them.

**Fix.** The commit sets both. The meta range's leader also mends a catalog in which they differ.

**Tests.** `TestABucketThatATransactionSetsIsUsed`, `TestABucketThatWasSetButNeverUsedIsTakenUp`.

**Cost.** None that was measured.
