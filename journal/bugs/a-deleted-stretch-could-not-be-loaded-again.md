# A deleted stretch could not be loaded again

**Found by** a model that tested the fixes to corrections, and wrote none of them. No release had it.

**How it showed.** Six of six loads of a stretch that had been deleted before they began got `40003`, beside a gateway that corrected a much later reading.

**Cause.** The overwrites' tombstones reached back over the barred times, and were taken for a new deletion of them.

**Fix.** Only a tombstone whose last time is barred counts, as every one of a `DELETE` is.

**Tests.** `TestADeletedTimeIsFilledAgainBesideCorrectionsOfOtherTimes`.

**Cost.** None. A correction of a reading that itself lies in a deleted stretch still counts.
