# A random sample was drawn for each row

**How it showed.** `WHERE (plant, line, device) = (SELECT ... ORDER BY random() LIMIT 1)` gave single readings of many devices, and not all those of one. So did `ANY`, `ALL` and a row's `IN` at the receiving node, and a sample in the `FROM` of an `EXISTS` or a `LATERAL`. Release 0.4.0 does the same.

**Found by** a model that tested the fixes of the binder and optimizer, by comparing with PostgreSQL.

**Cause.** The sample refers to no outer row, but it was a part of a plan that does, and ran with it. The random queries of the differential test have no volatile function.

**Fix.** Such a query becomes a `With` that runs once.

**Not chosen.** To run every volatile query in `FROM` once. Under an aggregate or a limit that refers to the outer row, PostgreSQL runs it again, and people make random test data that way.

**Tests.** `samples.sql` in `TestAnswersMatchPostgres`, and `TestScripts/postgres/samples.txt`.

**Cost.** The receiving node holds the sample. A row cannot be compared with a volatile subquery that refers only to queries further out: that gives `0A000`.
