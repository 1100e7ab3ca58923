# A deleted key outlasted an erasure

**Found by** a model that ran the tests of storage many times.

**How it showed.** `TestDeletedValuesOfEveryKindLeaveAllFiles/39` found a deleted key in one of Pebble's manifests, in 5 of 300 runs and in 2 of 1,000.

**Cause.** To have a table of tombstones rewritten, an erasure deletes its first key again. If Pebble drops the table by itself just then, the new tombstone is moved to its place, and can still be there when a new manifest lists the tables.

**Fix.** The erasure waits for Pebble to drop such tables before it renews the manifests. If that takes over a second, the next erasure is due whether or not anything else is deleted.

**What lost.** Deleting the key yet again lost the same race three times in four, since the flush is what makes Pebble drop the table.

**Tests.** That test, which then passed 3,000 times. The race cannot be forced from outside Pebble.

**Cost.** A few more small flushes in some erasures.
