# OPC DA's 0 counted as good

**Found by** a review.

**How it showed.** A sensor sent 192 and then 0, and both values counted.

**Cause.** Each status was judged by itself, and 0 is good in OPC UA.

**Fix.** The sensor's statuses in the batch, or else its newest stored ones, decide. An import is refused until a flag says. Before version 7 only the batch counts.

**Test.** `TestZeroIsBadOnceItsSensorHasSentTheGoodCodeOfDA`, `TestZeroNeedsAFlagIfItsSensorHasHadTheGoodCodeOfDAInAnEarlierImport`.
