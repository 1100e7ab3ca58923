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

**Groups of several devices.** Those, and groups of a join, were still held whole. So one line's highest total, from such a view and a correlated subquery on it, was refused.
Their sums depend on the order in which ranges answer. Sums that do not would have cost the summaries. Instead, if each use has its own condition on the groups, each computes
only those, and the receiving node remembers each group's first results for the other uses (`TestAViewOfSumsOverSeveralDevicesIsNarrowedForEachUse`, `TestAQueryThatCanDriftIsComputedOnce`).
A correlated use then takes a round for each outer value, as in the release. The view is still held if some use needs all of it, or if it also chooses among ties.
