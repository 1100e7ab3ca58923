# A restore that was run again left `shoal.max_future` at 100 years

**How it showed.** A restore was interrupted before its first data, and run again with success. One reading from a fast clock then made its sensor's good readings late.

**Found by** a tester, a model that wrote none of the code.

**Cause.** A restore lifts that limit, and put back what it had found. The second found what the first had left.

**Fix.** A restore that finds its own value resets the setting. The backup's value, if it has one, follows as before.

**Test.** `TestARestoreThatIsRunAgainAfterAnEarlyStopLiftsNoLimitForGood`.

**Cost.** A limit that an operator had set on the new cluster before the first run is lost.
