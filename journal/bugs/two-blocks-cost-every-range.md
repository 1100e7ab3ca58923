# Damage to the first or last of Pebble's blocks cost a node every range

**How it showed.** One bad block marked all eight of a node's ranges as damaged. A tester, a model that wrote none of the code, saw that and named the cause.
Damage to the block with the ranges' records set the whole store aside, which was a known limit.

**Causes.** The rescue read each range's undo keys. They nearly never exist, but would lie in a table's last block, and a failed read cannot say so. The records had one copy.

**Fix.** A range that has undo is marked among the records. Each commit keeps a spare of every record at the other end of the keys (`storage/spare.go`), and the rescue falls back on those.

**Tests.** `TestDamageToTheLastOfPebblesBlocksCostsNoRangeItsRows`, `TestARescueKeepsTheUndoOfRowsThatWentAhead`, `TestDamageToTheRangesRecordsCostsOnlyTheRowsBesideThem`.

**Second fix.** A small new table held the records and their spares in one block, and a table's index serves all its blocks, so either still cost every range. Pebble now ends a table wherever the kind of key changes
(`keepKindsApart`). `TestDamageToASmallNewTableCostsOnlyTheRangesThatItHolds`, `TestDamageToATablesIndexCostsOnlyItsKindOfKeys`.

**What is left.** A damaged block of rows may have held a newer version of any key between its first and last, so a range whose rows sort between them is rebuilt too. On a small node that can be most ranges. They keep their
files and history. A table for each range would not end it, since the pieces of a split share a shelf, and their rows alternate table by table. `TestDamageToRowsSparesARangeWhoseRowsLieBetweenThem` is expected to fail.
Tables of earlier releases stay mixed until they are compacted.

**Cost.** Two new kinds of key in range data 4. Records are written twice, and each commit reads its batch's keys once more. A flush writes and syncs up to six files in place of one. That was not measured.
