# Pebble's options, a slow keeper's clock, and the block cache's own memory

**How they showed.** A flipped byte in Pebble's `OPTIONS` file kept a node from starting. With one keeper's clock 400 ms wrong and another keeper slow, `now()` followed the
wrong one, though the third knew better. A cache of 1 MiB left 31 MB with the 20,000 columns that it had served.

**Found by** the review of the libraries, which left them open.

**Causes.** That file has no checksum, so damage looks like a mismatch. A slow keeper was taken to agree with the best known one within two round trips, either way,
and a node knows its own clock best. The cache hung a table of 1.5 KB on each column, uncounted, and only emptied it.

**Fixes.** The file is deleted before Pebble opens, which writes it anew. A keeper's answers give an interval, and it agrees, within that, with the better known
keeper that is nearest to its middle. The cache counts the table, and takes it off the column when it evicts it.

**Tests.** `TestDamagedOptionsDoNotKeepAStoreFromOpening`, `TestASlowKeeperDoesNotSecondAWrongWallClock`, `TestCacheCountsAndFreesWhatItAddsToAColumn`.

**On the way.** If only a wrong clock and a slow keeper answer, and the one lies within the other's round trip, nothing tells that from a right clock and an uneven delay.
That error is within the stated accuracy of `now()`.

**Cost.** The cache holds slightly fewer blocks.
