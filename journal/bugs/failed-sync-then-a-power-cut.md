# A failed sync, a restart and a later power cut cost a node its log

**How it showed.** After a failed sync Linux marks the pages clean. The node restarted in place, read the batch from the cache, synced it with no error, and went on from it. After the next power cut
the log had a gap, so it was set aside with every write since the last saves. Storage that fails under a majority at once, and then loses power, would so lose acknowledged writes.

**Found by** the review of libraries, which took the rebuild from peers for enough, and a later reading of it.

**Cause.** A start took a sync of the segment as proof that what it had read was on the disk.

**Fix.** A start writes the log's last batch again before it syncs. No earlier one can be affected, since the log stops at its first failure. Anchors were written again already.
The store needed no change: a start flushes what it replays and writes a new manifest, and no record names a file whose sync has failed.

**Tests.** `TestWhatIsReplayedAfterAFailedSyncSurvivesAPowerCut` failed before. `TestWhatAStoreFindsAfterAFailedSyncSurvivesAPowerCut` did not, and guards what Pebble does.
Both run on a model of such a cache (`durable/lossy`), and not on a real kernel.

**On the way.** Dropping the cache before the read is only advice to the kernel, and not every system has the call.

**Cost.** One more write of a batch at each start.
