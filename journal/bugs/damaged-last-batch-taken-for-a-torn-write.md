# One flipped bit in the log's last batch lost an acknowledged write

**Found by** a review of the last release.

**How it showed.** A and B acknowledged a row that C lacked. All were killed, one bit of the row flipped in B's log, and all three started.
B and C elected a leader, which overwrote the row on A. A log that was cut short, or ended in zeros, lost any number of writes while A was down.

**Cause.** A flaw with no good batch behind it looks like a torn write, and nothing but the log said how far the log went.

**Fix.** An anchor holds the epoch, run and position of the last synced batch, and is written before anything is acknowledged. A log that ends before it starts a new epoch.
One anchor lies in the data folder, so this holds even where the other has no lasting place.

**Tests.** `TestAnAnchorExposesALogThatLostItsEnd`, and `TestPowerCutsNeverLookLikeRollbacksToAnAnchor` for the opposite mistake.

**On the way.** The anchor cannot be synced beside the batch: after a power cut it could be ahead on every node at once, and all would call themselves out of date.

**Cost.** A second sync for each batch. A range's only replica whose last batch is damaged now refuses until `shoal recover`, where it used to go on without that batch.
