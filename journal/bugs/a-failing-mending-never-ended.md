# A mending that always failed never ended

**How it showed.** By the code, a range whose leader changed within each hour tried for ever. All its roll-ups stayed refused, and no table with a roll-up freed anything.

**Found by** a model that tested the fixes to recoveries, by reading.

**Cause.** Each leader counted the hour by itself.

**Fix.** Leaders add their failed time to the catalog every 30 s, so time in which the cluster is off still does not count. After an hour in all, only the failing roll-up keeps [a gap](a-recovered-rollup-lacked-buckets-silently.md).

**Test.** `TestAMendingThatItsLeadersHaveFailedForAnHourInAllLeavesItsBucketsRefused`.

**Cost.** Up to 120 changes of the catalog.
