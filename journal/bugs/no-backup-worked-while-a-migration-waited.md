# No backup worked while a migration waited for a node

**How it showed.** With one node down after an upgrade from 0.3.0, a backup failed with "too many readings that are not yet sealed".

**Found by** a model that tested upgrades.

**Cause.** Old history counts as unsealed until every voter has migrated it, and a sensor's unsealed readings had to fit in one page.

**Fix.** Such a sensor's first page takes its segments only up to its first unsealed reading. Further pages carry all later readings, whether or not they are sealed by then.

**Tests.** `TestASensorsUnsealedReadingsGoOnOverSeveralPages`, and the random test of storage, whose pages are small.

**Cost.** A restore holds such a sensor's readings in memory.
