# Healthy ranges were said to have no majority

**Found by** a review of the last release.

**How it showed.** A node that had just started, or whose ranges had all moved while it was idle, answered `58000` on a healthy cluster. With 60 ranges it did so 17 times in a row.

**Cause.** Several. A range that the node did not know counted as lacking its majority, or was judged by its neighbour's voters, whose "I do not hold that" then also counted against the neighbour.
A verdict outlived the description that it was made for. And only the first stuck span of each round was looked up, so a query learned of about four ranges in its 1.5 s.

**Fix.** Evidence is kept only for the range that holds the key, and only for one description of it. An unknown range gives `58000` only after the meta range has been out of reach for a second.
Every stuck span is looked up, and an entry that proves out of date has the next 256 ranges fetched too, which an ordered read needs.

A split or merge by hand that finds no leader gives `53000`, unless most voters were asked and are missing.

**Tests.** `balance` `TestARangeWithNoLeaderLacksItsMajorityOnlyIfMostVotersAreMissing`; `sim` `TestASlowRangeIsNotSaidToLackItsMajority`, `TestANodeWhoseRangesHaveAllMovedCatchesUpWithinOneRead`, and `TestANodeThatCanLearnOfNoRangeSaysSoInTime` for the refusal that must stay.

**Cost.** One more request to the meta range each time that a node finds its directory out of date.
