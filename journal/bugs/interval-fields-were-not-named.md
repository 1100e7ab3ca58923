# The catalogs left out an interval's fields

**How it showed.** A column of `interval day to second(2)` was reflected as `interval(2)`.

**Found by** a model that tested clients against PostgreSQL.

**Cause.** `format_type` read only the precision from the modifier.

**Fix.** It names the fields too.

**Tests.** `TestScripts/postgres/reflection.txt`.

**What failed.** Nothing else was tried.

**Cost.** None.
