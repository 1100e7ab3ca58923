# A recovery brought deleted buckets back

**How it showed.** Buckets were deleted from `frozen_daily` on every replica. After `shoal recover` the roll-up counted 4,800 readings, and not 1,438. No release had it.

**Found by** a model that tested the fixes to restores and roll-ups, and wrote none of them.

**Cause.** The mending took every part that was absent for one that the range had missed.

**Fix.** It leaves out a part whose count lies in a stretch that the range knows as deleted. An export gives those.

**Not chosen.** Sending the parts as late readings would not do, since a sensor whose newest readings are deleted takes any again.

**Tests.** `TestARevivedRangeFreezesNoBucketThatWasDeletedOrOlderThanItsRollup`.

**Cost.** An export of the frozen table for the devices that lack parts. The freezer's own deletion of stray parts counts too, so a survivor that stopped between that and the step which follows it at once does not get that step back.
