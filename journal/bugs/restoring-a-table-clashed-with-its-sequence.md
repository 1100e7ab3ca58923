# Restoring a table clashed with its sequence, or set it back

**How it showed.** After the rename that the command advises, `restore --table` failed because the sequence existed. Into an emptied table, it gave out an id a second time.

**Found by** a model that tested backups.

**Cause.** It insisted on the backup's name and counter.

**Fix.** A sequence takes a free name if its own is in use, and keeps the higher of the two counters.

**Tests.** `TestATableWithASerialIsRestoredBesideItsOldSelfOrInItsPlace`.

**Cost.** None.
