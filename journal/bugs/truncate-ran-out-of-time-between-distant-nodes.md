# TRUNCATE ran out of time between distant nodes

**Found by** a tester, a model that wrote none of the code, after [each fenced range got a record](rows-of-a-commit-in-doubt.md). No release had it.

**How it showed.** On three healthy nodes with nine ranges, a `TRUNCATE` of a few rows got `53000`, `40001` or `40003` at 1.85 s: eight of nine with links of 30 ms, and all with 50 ms.

**Cause.** It takes about ten steps. Each wait for an answer counts after its first 30 ms, so together they passed for an outage.

**What failed.** Giving it a large write's time. It then waited 16 s for hung disks, took its message out of the 2 s, and met [another bug](long-commit-waited-twice-for-one-outage.md).

**Fix.** Its request is not charged for a step that succeeds after a wait of under 400 ms, nor for its message's waits if the commit begins by 1.45 s. A step that waits longer counts in full, so an outage ends it as it does any small write.
Later statements of its message still take over all its waits. All of those `TRUNCATE`s now succeed, in 1.9 to 2.4 s and in 2.8 to 3.8 s.

**Tests.** `sim` `TestAFencedCommitHasTimeForItsStepsBetweenDistantNodes`, and `TestAFencedCommitIsRefusedInTimeAtEachStep` with five kinds of outage. `deadline` `TestOnlyShortStepsOfARequestOfManyAreExcused`, `sql` `TestATruncationExpectsManyStepsFromItsFirst`.

**Cost.** One that is over about 1.5 s old when it meets an outage is refused some 400 ms later, and so more than 2 s after it arrived. It used to be refused with no outage.
If it takes over 2 s, the rest of its message has a deadline of its own. Where one step takes over 430 ms, it is still refused, as the first test above shows with `-seed 2`.
`TestAFencedCommitBetweenDistantNodesIsRefusedWithinTwoSecondsOfItsArrival` shows the late refusal, and is expected to fail.
