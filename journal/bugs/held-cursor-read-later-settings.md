# A held cursor read the settings of later transactions

**How it showed.** A cursor `WITH HOLD` that tested `current_setting('app.tenant')` returned the rows of the tenant that was set after its commit. After a `SET LOCAL` it failed.

**Found by** a model that tested clients against PostgreSQL.

**Cause.** PostgreSQL computes such a cursor's rows at the commit. Shoal computes them at each fetch, and looked at the session's settings then.

**Fix.** The commit leaves its settings with the cursor's query.

**Tests.** `TestScripts/postgres/held_settings.txt`.

**What failed.** Nothing else was tried.

**Cost.** None.
