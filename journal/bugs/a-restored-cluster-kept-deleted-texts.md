# A restored cluster kept the texts that were deleted before its backup

**Found by** a model that tested the erasing of deleted values.

**How it showed.** A backup followed a `DELETE` at once. Three minutes later the original had erased the text. The restored cluster had not, and put it in its own fresh backups. No query showed it.

**Cause.** A backup copies whole dictionaries, and a restore brings no tombstones. Leaders searched only the sensors that had the stamp of a deletion.

**Fix.** They also search a sensor whose deleted stretches a restore has brought.

**Test.** `TestARestoredRangeErasesTheTextsThatWereDeletedBeforeItsBackup`.

**Cost.** After a restore, a leader may read the whole history of such a sensor. No format changes.
A text that was overwritten leaves no stretch, and has [a later fix](a-restored-cluster-kept-overwritten-texts.md).
