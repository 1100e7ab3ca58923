# A subquery ran again for the rows that conflicted

**Found by** a review of the last release.

**How it showed.** One upsert stored two values of `(SELECT run FROM r)`, where `r` drew a random id. An `UPDATE` of a sample of ten rows changed one, after another writer had touched them.

**Cause.** The plan that works a row out again is a program of its own, with its own copy of each `WITH` query and subquery.

**Fix.** The binder takes out the parts that need no outer row and may differ between runs: `WITH` queries, subqueries, and what the changed table is joined to. The statement runs each once, and
all its programs read those rows. An `UPDATE` or `DELETE` first runs as before, and starts again with such parts kept only if it meets a conflict. A subquery in the `RETURNING` of an `INSERT` has one result too.
An `UPDATE` that swaps keys no longer calls its functions twice.

**Tests.** `TestSubqueriesHaveOneResultForRowsThatConflictToo`, `TestSubqueryInReturningHasOneResult`.

**What failed on the way.** Keeping the parts from the start would cost every such statement their memory, and the conditions that are pushed into them. Starting again after each conflict would starve a statement on a busy row.

**Cost.** One more start for such a statement under contention. The kept rows count toward the transaction's memory.
