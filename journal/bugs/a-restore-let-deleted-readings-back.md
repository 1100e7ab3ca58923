# A restore let deleted readings back in

**How it showed.** A gateway replayed 20 deleted readings to a restored table that stores late readings. All were stored, and the original rejected them.

**Found by** a model that tested backups, and one that tested upgrades.

**Cause.** An export left out the barred stretches, and all of a sensor that had no reading left.

**Fix.** Pages of format 5 list them, and a restore ends each table with the new command Bar. For a backup of format 4, the restore derives them from the tombstones.
Stretches have no stamps, so an export takes out those times that only tombstones after its snapshot cover. Where that is in doubt, the time stays barred, since a rejected reading is reported and kept.

**On the way.** The property test found that one `DELETE` barred less if its readings lay in two layers than in one, so the original and its flat copy differed. A deletion of one window now bars it from its first reading to its last.

**Tests.** `TestARandomSchemaAndItsDataRestoreToTheSameAnswers` now gives both clusters the same writes, deletions and replays. Also `TestDeletedStretchesOutlastASecondRestoreOfALineWithNoReadings`, `TestTheTombstonesOfAnEarlierBackupKeepDeletedReadingsOut` and `TestAnExportHasTheStretchesThatWereBarredAtItsSnapshot`.

**Cost.** A backup format and a command, which needs cluster version 6. Parts with deletions are read twice. A cluster that 0.4.0 restored has no trace of its stretches, so nothing can bring them back there.
