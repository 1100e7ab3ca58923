# A lost history's tables were deleted before it could be chosen

**Found by** a model that tested the fix that keeps two histories apart. That fix caused it, and release 0.4.0 does not have it.

**How it showed.** On five nodes, the meta range had two histories. The first had made a table, whose readings were in a range that had only one. When the first history was chosen 100 s later, the table came back with none of its 1,000 readings. After 15 s it had all.

**Cause.** A leap skips table ids, and the sweep takes every id below the next that has no table for a dropped one.

**Fix.** The catalog names the last 32 spans that it has skipped, and the sweep spares them.

**Not chosen.** Sweeping nothing while a replica has stopped. The nodes of the lost history may still be down, while others hold its tables' data.

**Test.** `TestNoTableOfALostHistoryCountsAsDropped`.

**Cost.** If the later history is chosen, the tables that only the earlier had stay on the disks of ranges that did not part.

## Before an upgrade is finalized

The field needs cluster version 6. But every skip leaves a gap of at least 1,024 ids between the tables. Data under an id in such a gap, which the catalog does not name, is deleted only after a whole wait in which
every member has answered, and none had a stopped replica. A table that the node has itself seen in the present history goes as before.

Recording the gaps when the upgrade is finalized was rejected, as dropped tables beside them would then stay on disk for good.

**Test.** `TestNoTableOfALostHistoryCountsAsDroppedBeforeAnUpgradeIsFinalized`.

**Cost.** A table beside such a gap that was dropped just before a restart keeps its room while a node is down. A range that release 0.4.0 leads is swept as that release does.
