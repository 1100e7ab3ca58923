# Three small differences from PostgreSQL

**How it showed.** `corr(NULL, NULL)` got `42883`, `format_type(16, 0)` was `boolean(0)`, and a recursion that reads itself through a `WITH` got `42P19`, though PostgreSQL runs it.

**Found by** a model that tried other systems' public bug reports.

**Cause.** The regressions took no untyped argument. Every type printed a modifier. The refusal knew only a `WITH` at the top of the recursive part that was used twice.

**Fix.** They take one. Booleans, integers and floats print none. Any unsupported use through a `WITH` gets `0A000`.

**Tests.** `aggregates.sql` and `text.sql` of the differential test, and `refusals.txt`.

**What failed.** Nothing else was tried.
