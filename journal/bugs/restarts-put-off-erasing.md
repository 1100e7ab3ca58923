# A node that kept restarting never erased

**Found by** a model that tested the erasing of deleted data, by reading.

**How it showed.** In a test, a store that ran for two minutes kept a deleted row in its files.

**Cause.** The first pass came 20 minutes after a start.

**Fix.** It comes after one minute.

**Test.** `TestAStoreThatRunsOnlyForMinutesErases`. Some earlier fixes of the upkeep had no test, and now have these: `TestARunThatWasTooSmallToCompactIsStillErased`, `TestARunWhoseCompactionFailedIsStillErased`,
`TestAScrubThatKeepsStartingAgainFindsDamageInTheLastTable` and `TestASealComparesTheExpiredReadingsThatARollupStillNeeds`.

**Cost.** Its compactions come sooner, while the node may still be catching up.
