# A recovery lost the old rows of a rewritten table

**Found by** a model that tested 0.6.0 (B804).

**How it showed.** A survivor had missed an `ALTER COLUMN TYPE`. All of that table's rows in its range were gone after `shoal recover`, which spoke only of the newest writes.

**Cause.** A rewrite stores the rows under a new id. The survivor had them under the old one, and freed them as a dropped table's.

**Fix.** From cluster version 8 a table remembers its former definitions. A recovery makes a table of each former id that a survivor holds, before it revives the range, and names both tables and the keys.

A reviewer then showed the same loss where a new key had moved the rows from the small tables' range, which needed no recovery, to a range of devices: 0 of 100 rows, and no word of it.
Such a table is now named for each survivor that has none of its rows, and its former id is kept if any node still has that. A range that never had rows of it is named needlessly, since nothing records what a survivor has missed.

Converting the rows unasked was not built. It needs each `USING` with its session, and every later change, and a new key can move rows to other ranges or clash there.

**Tests.** `recovery`: `TestRowsThatASurvivorHasOnlyFromBeforeARewriteAreKept` and `TestATableWhoseRowsMovedWithoutTheSurvivorIsNamed`.

**Cost.** A rewrite adds its table's columns to the catalog, up to 32 times. A survivor that has the rewrite, and has yet to free the old rows, gets a needless table. Rewrites from before finalizing are not known.
