# A statement that failed still set a retention

**Found by** a model that tested clocks, buckets and sequences.

**How it showed.** `add_retention_policy` over two tables failed at the second, and the first hid most of its readings.

**Cause.** Each call committed by itself if its statement was the whole transaction.

**Fix.** The calls edit the transaction's own catalog.

**Tests.** `TestAStatementThatFailsSetsNoRetention`.

**Cost.** None that was measured.
