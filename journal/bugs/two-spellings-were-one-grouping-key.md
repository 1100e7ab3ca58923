# Two spellings of one `CASE` were one key in grouping sets

**How it showed.** Both had a value in every row, and `grouping()` was 0. So had `NULLIF` and its `CASE`, and `IS TRUE` and `IS NOT DISTINCT FROM true`.

**Found by** a model that tried other systems' public bug reports.

**Cause.** Keys are matched after binding, which spells several constructs alike.

**Fix.** In a query with grouping sets, the binder wraps those constructs in a `COALESCE` of one argument. That needs nothing new in a fragment.

**Tests.** `aggregates.sql` of the differential test.

**What failed.** A test that `NOT x IS NULL` and `x IS NOT NULL` are two keys failed against PostgreSQL 15, whose answer had neither set in the column of the former. Shoal keeps them apart, and the test leaves that pair out.
