# A recovery gave up history that its plan had not listed

**How it showed.** Three nodes were killed just after a seal, and two were lost. The survivor lacked its copy of the segment. The plan listed no history, and `--apply` gave up all 100,000 readings.

**Found by** a model that tested failing disks, on a lead from one that tested history.

**Cause.** The survey gave the segments that a replica had applied. A revival also applies the rest of its log, which had the seal.

**Fix.** The survey adds every segment that the rest of the log may name.

**Tests.** `TestARecoverysPlanListsALostSegmentThatOnlyTheLogNames`.

**What failed.** Nothing else was tried. To tell which commands will take effect needs their stamps, and so a second copy of the code that applies them.

**Cost.** The plan may list a segment that is then not given up, because the log replaces it or its command has no effect.
