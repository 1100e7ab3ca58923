# A snapshot from before a recovery read an unmended roll-up

**How it showed.** Queries, a transaction and a backup began while a range lacked its majority, and went on after `shoal recover`. Each counted 2,400 of 4,800 readings with no error, and the backup lacked those buckets for good.

**Found by** a model that tested the fixes to recoveries, roll-ups and backups, and wrote none of them.

**Cause.** The refusal went by the snapshot's catalog, which knew of no mending. The mended parts have later stamps, so that snapshot never sees them. A survivor that failed to announce its mending was revived all the same.

**Fix.** The recovery itself writes the spans into the catalog, and has every node save that, before it revives them. The end of a mending leaves its stamp there. Each result of a roll-up, and each page of its backup, is checked against the node's newest catalog after it has been read.

**Tests.** `TestASnapshotFromBeforeARecoveryReadsNoUnmendedRollup` and `TestNoBackupIsTakenOfARollupThatIsUnmendedAtItsSnapshot`.

**Cost.** Such a snapshot reads no roll-up, even if the survivor had missed nothing. A backup starts again or fails. It needs cluster version 6.
