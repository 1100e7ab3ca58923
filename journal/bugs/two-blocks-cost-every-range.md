# Damage to the first or last of Pebble's blocks cost a node every range

**How it showed.** One bad block marked all eight of a node's ranges as damaged. A tester, a model that wrote none of the code, saw that and named the cause.
Damage to the block with the ranges' records set the whole store aside, which was a known limit.

**Causes.** The rescue read each range's undo keys. They nearly never exist, but would lie in a table's last block, and a failed read cannot say so. The records had one copy.

**Fix.** A range that has undo is marked among the records. Each commit keeps a spare of every record at the other end of the keys (`storage/spare.go`), and the rescue falls back on those.

**Tests.** `TestDamageToTheLastOfPebblesBlocksCostsNoRangeItsRows`, `TestARescueKeepsTheUndoOfRowsThatWentAhead`, `TestDamageToTheRangesRecordsCostsOnlyTheRowsBesideThem`.

**What is left.** A small new table may hold the records and their spares in one block, and a table's index or footer serves all its blocks. Spares in a file of their own would not help: such a table may have held
a newer version of any key between its first and last, so no range could be trusted. `TestDamageToASmallNewTableCostsOnlyTheRangesThatItHolds` is expected to fail.

**Cost.** Two new kinds of key in range data 4. Records are written twice, and each commit reads its batch's keys once more. That was not measured.
