# A rewind past deleted records doubled readings

**Found by** the model that wrote [the fix before](a-burst-from-kafka-was-set-aside.md), which left it open.

**How it showed.** A burst with no times crossed the offset 1,000, the broker deleted the records before that, and the group was set back. A table that stores late readings then summed 7 parts of 5.

**Cause.** The deleted records had moved the next ones on. Without them, those got earlier times, which were vacant.

**Fix.** A time only falls with what a reader knows, so such a copy is always late, and only a table that stores late readings takes it.
A member that finds records deleted names the 10 ms on either side of the first that is left in the header `X-Shoal-Not-Late`, and the node judges those times as a table that rejects late readings would.
A repeat is still passed over, and a reading that is its sensor's newest is still saved. Nothing new is stored or sent between nodes, so it holds before finalizing too, through any upgraded node.

| Option | Verdict |
| --- | --- |
| Keep those readings as `doubtful time` | It needs no header, but sets sound readings aside in every table, whenever a group starts on a topic with a retention |
| Post them apart, with one flag for the post | Whichever part goes first makes the other's older readings late |
| The same windows at each gap that compaction leaves | Nearly every record follows one, so no late reading of such a topic would be stored |
| **Windows in the same post** | Chosen |

**Cost.** A reading in such a window that really is late is kept as `late`, and must be backfilled. Other posts pay nothing.

**Left.** A compacted burst, and one whose deleted records are over 10 ms newer than the first that is left. `TestARewindInACompactedBurstDoublesNoReading` is expected to fail.

**Tests.** `TestARewindPastRecordsThatAreGoneDoublesNoReadingOfABurst`, `TestALateReadingIsStoredUnlessItIsNearRecordsThatAreGone`, `TestAPostCanNameTimesAtWhichNothingIsStoredLate`, `TestAnyNumberOfUnsureTimesFitsAPost`.
