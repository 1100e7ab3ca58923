# LOCK TABLE let texts in, which DROP TABLE destroyed

**Found by** a model that tested the core.

**How it showed.** A post of a string got 204 under `LOCK TABLE t`, and was gone after the copy and the drop.

**Cause.** The statement took the locks of a `TRUNCATE`, which leaves companions alone.

**Fix.** It locks the table's whole family, as `DROP` does.

**Tests.** `TestALockOnReadingsCoversTheirCompanions`.

**Cost.** Writers of the companions wait too.
