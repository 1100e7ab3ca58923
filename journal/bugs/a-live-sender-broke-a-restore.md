# A live sender broke the restore of its table

**How it showed.** A gateway that kept sending got some writes into the new, empty table, and the restore failed with `55006`. Writes just after the last segment failed the final count.

**Found by** a model that tested backups.

**Cause.** The table was closed after the commit that made it, and opened before it was counted.

**Fix.** `shoal.begin_restore` on a table of its own transaction takes effect with the commit. Tables open last, after the counts, retentions and settings. Those with no readings in the backup are closed too.

**Tests.** `TestARestoredTableIsClosedFromItsFirstMoment`, `TestNoOtherClientUsesATableUntilItsRestoreHasEnded`.

**Cost.** A field of the catalog, which needs cluster version 6. Below that, the first gap remains.
