# A backup that was taken under a fast clock stayed the newest

**How it showed.** One backup ran while the clock was a year ahead. A later one succeeded, but a restore gave 1,000 of its 2,000 readings, and a pruning deleted it.

**Found by** a model that tested the operator's tools, and one that tested the core.

**Cause.** Manifests were named, and so ordered, by their snapshots' times alone.

**Fix.** A manifest's name follows the newest that the place had when its backup began. `--at` and a pruning go by the time inside the manifest.

**Not chosen.** Refusing the later backup would leave a cluster with none until somebody noticed. Letting a pruning date a backup by those that follow it would delete them all after one under a slow clock.

**Tests.** `TestABackupUnderAFastClockDoesNotStayTheNewest`.

**Cost.** `--at` reads the later manifests too. The backup with the wrong date stays until that is old. A place that has such a backup is right from its next one on.
