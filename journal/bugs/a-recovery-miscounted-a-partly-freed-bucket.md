# A recovery miscounted a bucket of which some readings were freed

**How it showed.** With two roll-ups on a table, the wider counted 2,400 of 4,800 readings after `shoal recover`. With the other one dropped just before, it counted 4,824. A roll-up that was made after readings had been given up went from 2,878 to 4,800.

**Found by** a model that tested the fixes to restores and roll-ups, and wrote none of them. The first case was known from the code.

**Cause.** A node frees up to the end of a step of any roll-up, and a stored part does not say where it ends. The mending guessed that from the number of roll-ups, and did not know where a roll-up had begun.

**Fix.** The catalog keeps each roll-up's start, and the last 32 ends of its steps within buckets. A mending begins at the first end or edge from which the node has readings.

**Not chosen.** A state that gives a part's end would need no cluster version, but costs a sensor for each sensor, and shows in `frozen_*`.

**Tests.** `TestAMendingCountsEachReadingOnceWhereverAnotherRollupLetThemBeFreed`, `TestARevivedRangeFreezesNoBucketThatWasDeletedOrOlderThanItsRollup`.

**Cost.** Up to 600 bytes of catalog for a roll-up. It needs cluster version 6: for earlier steps, or a survivor that is over 32 cuts behind, [the survivor's own record](a-recovered-rollup-lacked-buckets-silently.md) serves.
