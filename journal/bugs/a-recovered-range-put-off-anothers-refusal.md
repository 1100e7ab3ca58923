# A range that recovered put off another's refusal

**Found by** the model that fixed [a scan that outdated a refusal](a-scan-outdated-another-ranges-refusal.md), as what that fix left.

**How it showed.** In the simulation, a query met two ranges with no majority. One recovered and was scanned, and the other's `58000` came after 2.5 s.

| Cause | Fix |
| --- | --- |
| A read timed only the first range that failed it | It also notes each other range that seems to lack a majority, gives it a call of its own, and turns to it once the first is served or scanned |
| The node scanned the recovered range on the read's own goroutine | It does so only if no other range is left |
| A replica that had waited in vain for one range scanned the others before it said so | After a wait of 200 ms it answers only for those that are still behind. The others are asked for again, as a further page is, so no message changes |

The third showed only when the test tried each moment of recovery.

**Not chosen.** A call for every range that fails. Each costs retry budget, and one node's loss fails hundreds. Ranges that miss the same voters share one.

**Test.** `TestAReadThatMeetsTwoOutagesIsRefusedInTimeIfTheFirstEnds`, with 12 moments, two gateways and two sizes of page.

**Cost.** One more request in a round for each set of missing voters, and one more round trip for a read that a replica has held for 200 ms.
