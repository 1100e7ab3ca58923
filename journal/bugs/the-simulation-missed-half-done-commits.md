# The simulation missed two half-done commits

**Found by** the models that found [one](a-postponement-was-taken-for-an-abort.md) and [the other](a-sweep-aborted-half-of-a-commit.md) by reading, after 600 seeds had passed.

**Cause.** A run's faults seldom fall between two messages of one commit, and hardly ever two of them. A run lasts four seconds, so no record expired, and no seed ran the sweep for abandoned commits.

**Fix.** `TestSeedsOfInterruptedCommits` waits for a commit's first ready record, and draws its faults within the next few message delays: one-way cuts of the coordinator, a lost majority, a pause or a kill, and the meta range's loss.
Six commits in a run meet readers and rivals. A seventh is abandoned for over a minute, with each range's last write near its deadline, and is then swept.

| Code | Seeds that fail, of 200 |
| --- | --- |
| The removed mechanism, at the parent of `0ce94e29` | 6, all after the sweep |
| The same with `ed9f7dfb` undone | 15, of which 10 have a refused commit that took effect, or fail before the sweep |
| Without the mechanism | 0, and none of 1,500 more |

**What failed.** A first check took any conflict after a read for a row that had gone back. But a commit that readers have only put off may still commit, so only a rival that keeps losing shows it.

**Cost.** About 25 s of one core for 200 seeds.
