# A returned zone was ready while the meta range still needed another

**Found by** a rerun of the earlier cases on crowded cores (Z1).

**How it showed.** A zone of six nodes in three is lost and returns. Another zone is killed just as every node has answered `/ready`. The meta range then has no majority: its survivors list four voters, two of them in the killed zone.
With eight clusters on four cores, it showed in 7 of 24 runs, and with 0.6.0 in 3 of 24. Alone it showed in none of two.

**Cause.** Without the zone the meta range shrinks to three voters. It grows back to five by way of four, two of them in one zone. Readiness asked whether a zone had *more* than half of the voters, and half is enough to stop a range.

**Wrong guesses.** That the four were a joint configuration's. Counting only its earlier voters was right too, but the bug still showed in 7 of 48 runs.

**Fix.** Readiness now asks the range itself whether it has a majority without each zone, which covers even numbers and joint configurations. Reading the check showed five more ways past it, none of which was seen in a run:

| A zone was ready | Now |
| --- | --- |
| With three voters in three zones, about to become four | A node that could be the next voter waits until there are five |
| Once the leader had left a joint configuration, though its followers had not | The descriptions that voters still hold count too |
| By a survey from before a cut, which stood for 0.1 s for each node of the cluster | A cut or a pause ends it |
| While its gossip still had the other zones as down, which skipped the check | Not for 2 s after a cut, and no skipped check is remembered |
| By the keepers of its own view, which may be from before the cut | By those that its clock has just read |

**Tests.** `TestAZoneIsNotReadyUntilEveryRangeCanDoWithoutAnyOther` and `TestTheZoneThatARangeDependsOnStaysReady`. The last three rows have none.
With eight clusters on five shared cores, the case was wrong in 4 of 40 runs before, and in none of 40 after.

**Cost.** While the meta range has four voters, the nodes of the zones with one are not ready. That lasts as long as one more voter takes to join or leave.
