# A live writer broke the restore of an emptied table

**How it showed.** A table of rows was truncated, and restored with `--table` while its application went on. One insert got in, the restore failed with "has 101 rows, and the backup 100", and the table stayed closed.

**Found by** a model that tested the fixes to restores.

**Cause.** An empty table that is defined as in the backup is not made again. It was closed only after the commit that ended its lock.

**Fix.** It is closed while the lock is held.

**Tests.** `TestAnEmptiedTableTakesNoWriteBetweenItsLockAndItsRestore`.

**Cost.** If that commit fails, the empty table stays closed until it is restored, dropped or truncated.
