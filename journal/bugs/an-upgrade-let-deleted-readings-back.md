# An upgrade let deleted readings back in

**How it showed.** Readings that release 0.3.0 had deleted were stored again by a replay, once their table stored late readings.

**Found by** a model that tested upgrades.

**Cause.** Only deletions from 0.4.0 on list their stretches as barred.

**Fix.** An old deletion's tombstones stand for its stretches. An overwrite leaves the same kind of row, but also a reading at its tombstone's end, which tells the two apart.
A flattening passes over a sensor with such tombstones, until the leader has listed them with a Bar at cluster version 6.

**Not chosen.** Deriving the stretches when a row is decoded would make replicas of two releases store different rows, and would bar the gap before each overwritten reading.

**Tests.** `TestAnOldDeletionBarsItsStretchAndAnOverwriteDoesNot`, `TestAnOldDeletionOutlastsAFlattening`.

**Cost.** A tombstone reaches back to the reading before, so that gap is barred too. A late write beside overwritten readings looks those up. Tombstones that 0.4.0 has flattened are gone for good.

**A bug of the fix.** The tombstones of history that is given up passed for old deletions, so it could not be loaded again. Those sensors are now marked first (`TestHistoryThatIsGivenUpGoesAtOnceAndStaysWhenItIsLoadedAgain`).
