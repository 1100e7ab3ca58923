# Two tests of storage failed under `-race` and with more seeds

**Found by** a review of the last release.

**How it showed.** `TestReadersRaceSplitsAndMerges` failed under `-race`, and `TestRandomHistoriesWithCorrections` with `-seeds 60`.

**Cause.** The first test's stand-in for a store kept its queue without a lock, though the contract lets ranges save side by side.
The second sends a run whose times are out of order, which an Append allows. In a table with corrections, storage looked for the
readings behind a sensor's newest by binary search, and so skipped fresh ones. No writer sends such a run today.

**Fix.** The stand-in has a lock. Storage counts a run's leading old readings one by one, which gives the same for runs in order,
so old logs replay as they did.

**Tests.** Both tests, with no change to their workloads or seeds: 30 runs under `-race`, and 60 seeds.

**Cost.** None.
