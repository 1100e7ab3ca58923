# After a recovery, a new table could hold a lost table's data

**Found by** a review of the last release.

**How it showed.** A table was made and written just before a majority was lost. The survivor had its rows but not its definition, and the next `CREATE TABLE` showed those rows.

**Cause.** A revived meta range leapt over range ids, but not over table ids. It raised the catalog's version only as far as one reading of the clock showed.

**Fix.** Table ids, the catalog's version and the view's revision all leap, within the revival itself. The sweep drops the orphaned data.

**Test.** `recovery`: `TestARecoveredCatalogPassesEveryIDAndVersionThatWasLost`.

**Cost.** Each recovery of the meta range uses up 65,536 of 134 million table ids. The meta range's command gains a field, which older entries lack.
