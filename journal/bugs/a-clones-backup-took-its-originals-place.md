# A clone's backup took its original's place

**How it showed.** A copy of a cluster's folders ran the same nightly backup, and a restore then gave 1,000 of the original's 2,000 readings.

**Found by** a model that tested the operator's tools.

**Cause.** A place went only by the cluster's id, which a clone shares.

**Fix.** The catalog remembers the times of its last 32 backups. A cluster that does not know a place's newest one is refused there without `--take-over`.

**Tests.** `TestACopyFromBeforeTheNewestBackupMustTakeItsPlaceOver`.

**Cost.** A field of the catalog, from cluster version 6.

**If the clone backs up first,** it knew the newest backup too, and it was the original that was refused from then on. Copied folders serve only after `shoal recover`, so a recovery from an old copy of the meta range now forgets the times.
`TestRecoveredCopiesOfFoldersMustTakeTheirBackupsPlaceOver` shows it. A cluster that is put back on purpose must then give `--take-over` once as well.
That leaves a clone of whole machines, or one started with `--trust-files`. It sees just what a cluster does that was switched off or moved, whose backups must go on.
