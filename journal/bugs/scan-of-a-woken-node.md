# A woken node's scan put off another range's refusal

**Found by** running the simulation's scenes with other random draws, while [the read path was rebuilt](../read-path.md).

**How it showed.** `TestAReadThatMeetsTwoOutagesIsRefusedInTimeIfTheFirstEnds` passed with its own seed, and failed with 7 of 59 others: `58000` came after 2.26 s, when the scan of the range that had recovered ended.

**Cause.** A read turns to its second outage once the first range is being scanned, and looked only at its oldest call for that range. A node that wakes has two calls, from before and after its pause, and the probe had confirmed the newer.

**Fix.** Any call counts. The scene then passed with seeds 1 to 150.

**Tests.** `TestALongScanOfAnyCallLetsAReadTurnToAnotherRangesOutage`.

**Cost.** None.
