# Damage to the first or last of Pebble's blocks cost a node every range

**How it showed.** One bad block marked all eight of a node's ranges as damaged. A tester, a model that wrote none of the code, saw that and named the cause.
Damage to the block with the ranges' records set the whole store aside, which was a known limit.

**Causes.** The rescue read each range's undo keys. They nearly never exist, but would lie in a table's last block, and a failed read cannot say so. The records had one copy.

**Fix.** A range that has undo is marked among the records. Each commit keeps a spare of every record at the other end of the keys (`storage/spare.go`), and the rescue falls back on those.

**Tests.** `TestDamageToTheLastOfPebblesBlocksCostsNoRangeItsRows`, `TestARescueKeepsTheUndoOfRowsThatWentAhead`, `TestDamageToTheRangesRecordsCostsOnlyTheRowsBesideThem`.

**Second fix.** A small new table held the records and their spares in one block, and a table's index serves all its blocks, so either still cost every range. Pebble now ends a table wherever the kind of key changes
(`keepKindsApart`). `TestDamageToASmallNewTableCostsOnlyTheRangesThatItHolds`, `TestDamageToATablesIndexCostsOnlyItsKindOfKeys`.

**Cost.** Two new kinds of key in range data 4. Records are written twice, and each commit reads its batch's keys once more. A flush writes and syncs up to six files in place of one. That was not measured.

## Ranges whose rows sort between damaged ones

**How it showed.** A damaged block may have held a newer version of any key between its first and last, so each range in between was given up too. On a small node that can be most ranges. Damage to the rows of
other ranges on each of three nodes so left a range with no replica, though every copy of it was intact.

**Fix.** Each block and table now has an outline of the devices whose rows it holds (`storage/outline.go`), and a rescue passes over those that have none of a range's. A file beside the tables has a spare of each table's outline,
for one whose index is damaged or that is gone.

**Tests.** `TestDamageToRowsSparesARangeWhoseRowsLieBetweenThem`, which was expected to fail, `TestALostTableOfRowsSparesARangeWhoseRowsLieBetweenThem` and `TestOutlinesHideNoChangeToASpansRows`. On three real nodes, `TestDamageOnEveryNodeSparesTheRangeWhoseRowsLieBetween`.

**On the way.** A table for each range would not do, since the pieces of a split share a shelf, and their rows alternate table by table. Nor would the ranges' bounds as a guide, since Pebble writes tables before they are loaded.

**What is left.** All ranges in between are still given up for a table of an earlier release until it is compacted, and for a table that cannot be opened if it is under a second old or its spare is lost too
(`TestALostTableWithNoSpareOutlineSparesARangeWhoseRowsLieBetweenThem` is expected to fail). So may be a range between two that a full outline has joined.

**Cost.** Up to 32 spans in the index for each block of rows, a key comparison for each row that is flushed or compacted, and at most one small synced file a second. That was not measured.

## An attempt at a table with no spare

[A patch](../attempts/outline-without-footer.patch) finds a table's outline without its footer, by following the blocks' checksums from the start. It makes the expected failure pass, but only because that damages the table's last byte.

| Damage to a table of 1,260 bytes with no spare | Places that cost the range in between | With the patch |
| --- | --- | --- |
| One byte, at every seventh | 119 of 180 | 98 of 180 |
| One sector of 512 bytes | 3 of 3 | 3 of 3 |

The outline lies next to the footer, so a lost sector takes both. The blocks that are left cannot show that no other block of rows or deletions was lost. The patch also depends on Pebble's layout, so it was not kept.
Syncing the spares before Pebble names each table would close the gap of a second, at a sync for every table. That was not built, and would not help once the spares are lost too.
