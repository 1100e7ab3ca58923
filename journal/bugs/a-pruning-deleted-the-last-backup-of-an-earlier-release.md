# A pruning deleted the last backup, which an earlier release had taken

**How it showed.** A place got a backup under a fast clock, then one of this release, and then one of 0.4.0. A pruning deleted the third, and a restore gave the second.

**Found by** a model that tested the fixes to recoveries, roll-ups and backups, and wrote none of them.

**Cause.** Release 0.4.0 names a manifest for its own time, which sorts before the future names.

**Fix.** A manifest that is named later than its time lists the future ones that it follows. Any other that is named after its time has come since. The times of the objects would not do, as a copy of the place changes them.

**Tests.** `TestABackupThatAnEarlierReleaseNamesAfterAFastClockIsTheNewest`.

**Cost.** A listing reads one manifest, and a pruning may keep that backup too. Where only 0.4.0 has followed the fast clock, nothing tells the order until this release takes a backup.
