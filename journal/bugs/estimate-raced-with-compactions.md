# An estimate of disk usage raced with Pebble's compactions

**Found by** a run of the tests under the race detector.

**How it showed.** Now and then under the race detector, in Pebble 2.1.7, which is its newest release.

**Cause.** `EstimateDiskUsage` caches totals beside the tables without the database's lock. It may grow a slice of them while the compaction picker writes one. No lock of ours can keep the picker out.

**Fix.** The store adds up what `SSTables` reports, which caches nothing.

**Test.** `TestDiskUsageIsEstimatedBesideFlushes`, under the race detector.

**Cost.** Each estimate lists all of the store's tables, where it searched a tree. A save makes one for each partition and table of its range.
