# Deleted rows, and their keys, stayed in Pebble's files

**Found by** the model that made deleted readings leave the disk (a rejected reading, with no cause), and a property test that searches all files (the rest).

**How it showed.** A deleted rejected reading was still in a node's folder after the compaction that should have taken it.

**Cause.** There were several. The first guess, that a pack which is split is never counted as freed, was wrong: its row is deleted like any other.

- A rejected reading's value is part of its key. Keys stayed in the markers of unsettled rows, in tombstones of tables that Pebble only moved, and most often in its manifest, which lasts until it has 128 MiB.
- Undo records kept whole rows and dictionaries.
- A row of over 1 KiB is spilled when it is deleted, and the table of spills was never compacted.
- A row whose key was used again never became empty, and so was never counted.
- A small run, or one whose compaction failed, was forgotten (by reading).

**Fix.** Any deletion marks its run, and the pass of every 20 minutes sees to all of these. Pebble cannot be told to rewrite a table of the lowest level, or its manifest.
So the store writes one key again as it is, which makes the first happen. For the second it sets the smallest limit, and flushes until two manifests have begun.

**Test.** `TestDeletedValuesOfEveryKindLeaveAllFiles`: twelve kinds of value, among saves, seals, splits, merges, crashes and snapshots.

**Cost.** No format changes. Pebble starts a manifest whenever as many tables have come and gone as it has. A pass takes up to about as many small flushes as there are tables. Neither was timed.

**On three real nodes,** with default settings, a rejected reading was still in a manifest after 63 minutes, and four texts in their dictionaries. With the fixes, two runs found nothing left after 20 and 21 minutes.
