# The uses of one query disagreed within a statement

**How it showed.** "The line with the highest mean", written with `WITH`, had no row in a quarter of runs. Ten urgent orders joined to
themselves gave 0 to 10 rows. The subtotals of a `ROLLUP` over a limited subquery did not add up.

**Found by** a review of the last release.

**Cause.** Ranges answer in any order, so sums round differently and ties fall differently. The binder bound a CTE, a view, the input of
grouping sets and the operand of `BETWEEN` anew for each use. The optimizer copied subqueries too, as into the spans of a read.

**Fix.** `plan.DriftOf` says whether a query can differ between runs. All bindings of one such query become one `With`, which the optimizer
writes back in if it is read once. If the finished plan still has two copies of such a subquery's scan, it is planned again with that
subquery in a `With`. Looking at the result covers every rule that copies, also future ones. `MATERIALIZED` is honoured.

**Test.** `TestAQueryThatCanDriftIsComputedOnce` runs 29 queries under 32 orders of replies. `TestASharedQueryReadsOnlyWhatItsUsesNeed`.

**What failed on the way.** A `With` counted as volatile, which kept every condition that reads it at the receiving node, so that had to end first.
The first test data added up alike in any order, since sums keep what rounding takes.

A tester, a model that wrote none of the code, then found that `last` of one device still differed between uses beside `count(DISTINCT ...)`, which regroups the rows.
Such a query is now computed once too (`TestUsesAgreeOnATieBesideADistinctAggregate`).

**Cost.** Such a query's rows are held at the receiving node, and a join with them is no longer tied to the device. Conditions that all its uses
have are still tested within it. A plan with a copied subquery is optimized twice. Plans without a shared query are unchanged.
