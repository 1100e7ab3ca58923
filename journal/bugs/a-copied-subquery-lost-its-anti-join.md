# A copied subquery lost its anti join

**How it showed.** A subquery with `LEFT JOIN b ... WHERE b.id IS NULL` answered as if no row had a match, wherever the plan held it twice: in `c = coalesce(SUBQUERY, c)`, a bound of gap filling, a `FILTER` with `OR`, a comparison of rows or `(array_agg(...))[1]`. A `DELETE` removed the wrong row. Release 0.4.0 does the same.

**Found by** a model that tested the core, by reading the optimizer. Its random queries had missed it.

**Cause.** `findUnmatched` gives the ids of the right side a second meaning, NULL, above its anti join. `flatten` kept its replacements for the whole plan, so in the second copy the condition of the join itself read NULL.

**Fix.** Each subquery is flattened with replacements of its own, which end with it.

**Not chosen.** New ids for every copy would rule out the whole kind, but nothing can yet renumber the columns that a node defines.

**Tests.** `TestScripts/postgres/copied_subqueries.txt`.

**Cost.** A map for each subquery while a plan is made.
