# A lost history's tables were deleted before it could be chosen

**Found by** a model that tested the fix that keeps two histories apart. That fix caused it, and release 0.4.0 does not have it.

**How it showed.** On five nodes, the meta range had two histories. The first had made a table, whose readings were in a range that had only one. When the first history was chosen 100 s later, the table came back with none of its 1,000 readings. After 15 s it had all.

**Cause.** A leap skips table ids, and the sweep takes every id below the next that has no table for a dropped one.

**Fix.** The catalog names the last 32 spans that it has skipped, and the sweep spares them.

**Not chosen.** Sweeping nothing while a replica has stopped. The nodes of the lost history may still be down, while others hold its tables' data.

**Test.** `TestNoTableOfALostHistoryCountsAsDropped`. The field needs cluster version 6, so `TestNoTableOfALostHistoryCountsAsDroppedBeforeAnUpgradeIsFinalized` is expected to fail.

**Cost.** If the later history is chosen, the tables that only the earlier had stay on the disks of ranges that did not part.
