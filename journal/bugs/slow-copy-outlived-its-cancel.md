# A slow COPY outlived its cancel

**How it showed.** After `pg_cancel_backend`, a `COPY FROM` that got a line now and then ran on.

**Found by** a model that tested clients against PostgreSQL.

**Cause.** It looked for a cancel only every 1,024 rows, and at its end.

**Fix.** It also looks whenever input arrives.

**Tests.** `TestACancelEndsASlowCopyAtItsNextLine`.

**What failed.** Nothing else was tried.

**Cost.** None.
