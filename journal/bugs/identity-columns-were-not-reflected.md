# Tools saw no identity column

**How it showed.** SQLAlchemy reflected an identity key as a plain column, and reported `None` as the key of an inserted row.

**Found by** a model that tested clients against PostgreSQL.

**Cause.** `pg_sequence` was always empty.

**Fix.** It has a row for each sequence.

**Tests.** `TestScripts/postgres/reflection.txt`.

**What failed.** Nothing else was tried. `pg_depend` is still empty, so Django's `get_sequences` finds none.

**Cost.** None.
