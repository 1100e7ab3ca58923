# Computed buckets were an hour off, or refused

**Found by** a model that tested the fix in whole-bucket-was-an-hour-off.md.

**How it showed.** A counter that rose by 2,400 gave 2,401 over Berlin's days, if their width was a column or they came from `CASE` or `AT TIME ZONE`. With the zone in a column, as for plants in several countries, the query was refused, also in a view that release 0.4.0 had stored.

**Cause.** The binder followed a bucket's start back through plain columns only, and could repeat its call only if all the arguments were constants.

**Fix.** A pass over the finished plan gives each column of buckets an expression for its end. Whatever columns that uses are carried up beside it: through a projection as they are, through a grouping by `any_value`, and through a union with a mark of the side. The tracing during binding is gone.

**What lost.** To compute each end where the bucket is made would do so for every reading, and not once for its group. To keep the end in the summary misses buckets that a subquery makes below the grouping. To add columns while binding would make two bindings of one shared query differ.

**Tests.** `TestABucketOfAnyExpressionEndsWhereTheNextBegins`, whose first cases were expected to fail, and `TestABucketKeepsItsZoneOnItsWayThroughAQuery`.

**Cost.** Buckets that constants shape have the same plan as before. Others carry a column or two more. `INTERSECT` and `EXCEPT` cannot carry one, so they refuse a constant width.
