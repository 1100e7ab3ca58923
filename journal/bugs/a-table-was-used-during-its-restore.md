# A table could be read, written and backed up during its restore

**How it showed.** During `restore --table`, a roll-up counted 248 of 2,400 readings, and a backup kept that for good. An application's inserts into a table of rows got serials from 1, and failed the restore.

**Found by** a model that tested the operator's tools.

**Cause.** Only writes to tables of readings looked whether a restore was under way.

**Fix.** A restore closes tables of rows too. Any statement that uses a closed table or its sequence fails, and so does a backup. The restore's own sessions pass by `shoal.join_restore()`.

**Tests.** `TestNoOtherClientUsesATableUntilItsRestoreHasEnded`, `TestARestoredTableIsClosedFromItsFirstMoment`.

**Cost.** A restore that was killed stops all backups until its tables are dropped or truncated. Tables of rows are closed only from cluster version 6, and no table is for readings of a backup before format 4.
