# A copied subquery was joined twice

**How it showed.** A correlated aggregate in a comparison of rows gave `XX000`, "column 14 is not in scope".

**Found by** a model that tested the core, with random queries against PostgreSQL.

**Cause.** The comparison holds its first field twice. `joinAggregates` joined each copy, so the join had two columns of each id.

**Fix.** The copies in a node share one join.

**Tests.** `TestScripts/postgres/copied_subqueries.txt`.

**Cost.** None.
