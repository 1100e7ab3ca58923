# A DELETE of readings passed a lock

**Found by** a model that tested locks and corrections, and wrote none of the code.

**How it showed.** A `DELETE` and a rebuild under `LOCK TABLE` were both acknowledged, and the readings were still there in 29 of 150 rounds. `shoal.backfill` removed rows from a locked table of rejected readings.

**Cause.** No barrier stops readings, so a write checks the lock again once it is visible. Deletions and removals of rejected readings had endings of their own, without that check.

**Fix.** All three end with `readingStream.confirm`. `shoal.backfill` also checks both tables before it starts.

**Tests.** `TestNoChangeOfReadingsIsAcknowledgedBehindALock`, `TestMovingRejectedReadingsObeysOthersLocks`.

**Cost.** A `DELETE` that a lock overtakes gets `40003`.
