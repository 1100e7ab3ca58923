# Contended commits starved

**Found by** `acceptance` `TestAcrossCuts/transfers`, on a crowded machine.

**How it showed.** Eight clients moved amounts between four rows. Most transfers were quick, and a few got `40001` or `40003` after 2 to 4 s.
In the simulation that took only 2 ms between nodes, and no fault: the median was 41 ms, and three of 240 gave up after 4 s.

**Cause.** Seniority only let a commit abort a junior that was not yet ready, and a junior is ready one round after it has its rows, before the senior's abort arrives.
A loser also needs a round to learn the row's new value, and the winner's next transaction does not. So whoever had just won mostly won again. The longer a commit had waited, the less often it looked.

**Fix.** A range's leader keeps [a queue for each contended row](../../docs/internals/routing.md#contended-rows), and does not log a junior's command while a senior has a place.
A request's attempts share one rank. The pause between looks grows with the wait for one rival, and not for all.

**What lost.** Keeping intents across a conflict was dropped at the design: it changes what replicas store, and leaves the race for a row that has just been freed.
Letting a junior pass a senior that is under 50 to 300 ms older gave more aborts, and up to twice the longest wait.

**Tests.** `sim` `TestContendingTransfersAllCommitInTime`, `TestARowIsKeptForASeniorUntilItGivesUpOrFallsSilent`.

**Measured.** Six runs each of the acceptance test, three at a time on two shared cores.

| | Before | With queues | And a limit of 1.5 s, [since undone](a-shorter-contest-refused-plain-use.md) |
| --- | --- | --- | --- |
| Median and longest transfer | 345 ms, 3.8 s | 371 ms, 0.84 s | 423 ms, 0.89 s |
| Errors, with eight busy loops on those cores too | 36 | 0 | 13 |

Eight transfers in a row take about 45 rounds of a log, so no order can meet the deadline on a machine where a round takes 35 ms. The acceptance test therefore still excuses a try during which it stalled, and the simulation's excuses none.

**Cost.** A saturated row gets fewer commits through: in the simulation, with 2 to 20 ms between nodes, up to 42% fewer on one row, and up to 53% fewer on the four. A node that dies with a place holds the row's writers up for 500 ms.
A write's message has one more flag, and its result one more status.
