# A select list had a sample drawn for each row

**How it showed.** `LATERAL (SELECT i + g FROM (SELECT ... ORDER BY random() LIMIT 1) s)` drew anew for each outer `g`, where PostgreSQL draws once. Release 0.4.0 does the same.

**Found by** a model that tested [the fix for samples](a-random-sample-was-drawn-for-each-row.md), by comparing with PostgreSQL.

**Cause.** That fix took every input of a select list for a clause of the same query, and did not look below a `WHERE` that refers to no outer row.

**Fix.** A projection, sort or limit below a select list counts as a query in `FROM`, and the search goes on below such a `WHERE`.

**Not changed.** `random()` in the `LATERAL`'s own `WHERE` still runs for each outer row, though PostgreSQL can run it once for each inner one. That is what `LATERAL` means, and PostgreSQL 15 goes by its plan: over 20 outer rows it drew one sample, and 20 once the subquery had a `LIMIT` that cut nothing. Shoal drew 20 both times.

**Test.** `TestScripts/postgres/samples.txt`.

**Cost.** The receiving node holds the sample.
