# A restored cluster kept the texts that were overwritten just before its backup

**Found by** a model that tested the erasing of deleted data, by reading.

**How it showed.** In a test, the restored range never searched the sensor, and its files kept the text.

**Cause.** Only a deleted stretch told a restored sensor to be searched, and an overwrite leaves none.

**Fix.** For a sensor with texts and tombstones, a restore bars a time that no reading can have. Backups leave that mark out. Putting it in the backup would have been simpler, but a cluster whose upgrade is not finalized refuses a backup with stretches.

**Test.** `TestARestoredRangeErasesTheTextsThatWereOverwrittenBeforeItsBackup`. It does not cover the one call in the restore tool.

**Cost.** A leader may read those sensors' history. The mark is not made before an upgrade is finalized, and a step of the table's retention removes it, perhaps before the first search. The text then stays until its sensor's next correction. [A later fix](a-restores-mark-was-lost-before-the-search.md) keeps the mark through a retention's steps, and in backups.
