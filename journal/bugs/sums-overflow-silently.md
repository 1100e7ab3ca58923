# Sums from summaries overflowed with no error

**Found by** a review of the last release.

**How it showed.** With two readings of 1.797e308, `sum` and `avg` gave `Infinity` and `stddev` gave `NaN`. PostgreSQL fails with `22003`,
and so did Shoal wherever it read single readings.

**Cause.** Blocks, rollups and the index add without a check, and the scan passed their sums on. The merge of variances also noticed
only an infinite spread, and not one that had become `NaN`.

**Fix.** A scan that meets a sum or spread which is not finite reads those summaries again with their extremes. If these are finite, it
fails with `22003`. Otherwise the sum is that of the infinite readings alone, so an overflow cannot turn `-Infinity` into `NaN`.

**Test.** `TestAggregatesOfFiniteReadingsNeverOverflowSilently`: whole, by device, by bucket, under a condition on values, and with `FILTER`.

**Cost.** One test of each summary. A cached plan that has once met `NaN` or an infinity goes on asking for extremes.
