# A view of buckets that was used twice was computed for the whole table

**How it showed.** A view of means by device, sensor and minute, over 4 million readings, was joined to itself for one device, or summed up by `ROLLUP`.
The query ran out of memory, where the release answered within 0.2 s. The error was `53000`, "try again", on an idle node.

**Found by** a tester, a model that wrote none of the code.

**Cause.** The fix in [uses-of-one-query-disagree.md](uses-of-one-query-disagree.md) holds the rows of any query with a float sum that is used twice. Joins and correlations
do not narrow held rows. The error counted the statement's own few other reservations as other work.

**Fix.** One device's readings come in one order, so its sums differ only through summaries. A query that groups one table by the device and more than names is again a part of each
use. An aggregate that two uses need reads single readings, so their digits still agree. A request that is refused on a node as good as idle gets `54000`.

**Tests.** `TestAViewOfBucketsIsNeverHeld`, `TestAnIdleNodeDoesNotAdviseToTryAgain`.

**What failed on the way.** Just not sharing such a view would have let `v = (SELECT max(v) ...)` find no row again.

**Cost.** Such an aggregate uses no summaries, which is slow for wide buckets over many devices. `WITH ... NOT MATERIALIZED` and `MATERIALIZED` both use them.
A view whose groups have several devices, or that groups a join, is still held whole.

**Groups of several devices.** So one line's highest total, from such a view and a correlated subquery on it, was refused. A use that equates a column with that of an enclosing use
now needs no rows beyond that use's, so the held rows are narrowed to the line (`TestAViewOfSumsIsNarrowedForAUseThatFollowsAnother`). That only ever holds fewer rows.

An earlier fix computed each use apart, and made the sums agree by keeping each group's first result. A tester showed that a correlated use then took 25 to 50 times as long,
and that two broad uses needed more memory than before. Even `plant = 'p'` can be broad, and the planner cannot tell, so that fix was undone (`TestANarrowedQueryGivesTheRowsOfAWholeOneInOneRead`).

**Uses that test different columns.** One use for a line and one for a time narrowed neither column, so the whole view was held. It is now narrowed by the `OR` of the uses' tests
(`TestAViewOfSumsOverSeveralDevicesIsNarrowedForEachUse`). The replicas still read as much as before, and test that `OR` on each reading or summary.

The first version did this for any column. Of 978 generated queries, 48 then lost their summaries or their merging of devices, as the `OR` came between a join and its scan. In 22 a computed column raised an error
for a row that the view leaves out. So only the stored columns of a view of one table count, and roundings of its times. With that, none of the 978 changed (`TestUsesThatTestDifferentColumnsKeepTheirRowsAndSummaries`).

**Open.** Uses that narrow different columns still hold the whole view if it has a join, or if some use tests only computed columns. They can be refused
(`TestAViewOfSumsIsNarrowedForAUseThatTestsAComputedColumn`, expected to fail).
