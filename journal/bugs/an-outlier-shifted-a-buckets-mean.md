# An outlier shifted a bucket's sum, mean and deviation

**Found by** a model that tested 0.6.0 (A801).

**How it showed.** With a deviation by bucket over millions of readings whose first was an instrument's code for "over range", all but three or four digits were wrong.

**Cause.** A cell kept its first value as the origin for good, and added up distances from it. Its sum was then replaced by one from those distances, which cancel.

**Fix.** Whenever the count has doubled, an origin that is over four deviations from the mean moves there, and a merge takes the heavier side's. The plain sum stays unless the values lie nearer to the origin than to 0. Keeping the plain sum alone would have left the deviation 0.03% off. Moving every origin was a wrong guess: whole numbers and short fractions had been summed exactly, and `TestALineStaysExactThroughFoldsBacklogsAndOldStamps` then saw their last digits differ.

**Elsewhere.** The executor's variance and regression merge by Chan's update, whose error grows with the count and not with its square. Blocks have at most 1,024 readings.

**Test.** `TestAnOutlierCostsNoDigitsWhereverItComes`.

**Cost.** `BenchmarkSpreads`, three runs in turn on a shared machine: 4,096 single readings with a spread take 19.7 to 20.4 µs in one cell, against 18.4 to 19.7, and 17.1 to 21.3 µs in 128 cells, against 13.6 to 14.8. A first version, which compared two exponents for each reading, took 27. Queries with no variance are not touched.
