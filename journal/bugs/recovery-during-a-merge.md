# A recovery during a merge revived two ranges for the same keys

**How it showed.** Three nodes died during a merge and were started from copies. After `shoal recover`, two ranges took writes for the same keys, and
the nodes counted 39, 39 and 21 of 60 acknowledged readings. A tester (a model that wrote none of the code) found it.

**Cause.** The left range's best log ended with the merge, so its revival absorbed the right range. The same survey had chosen a copy of the right range on
another node, and that was revived too. Going through all that a log can end with showed more:

| The log ends with | What happened | Now |
| --- | --- | --- |
| A merge | As above | A range waits while its left neighbour's best copy may absorb it. The next survey shows whether it did |
| A merge that a later leader aborted | The revived range took the keys of one that had gone on. If the local right side had thawed, the survivor broke down | The merge is left out, if any survivor has a newer description of those keys or a thaw in its log |
| The replica's own removal | The survivor deleted itself | The removal is left out, and the writes after it are applied |
| The start of a merge, where the right side still has a majority | The revival forgot the merge, so the right side stayed frozen | Recovery thaws it, once two surveys agree that nothing can commit the merge |
| A split | The pieces are revived after the next survey | Unchanged |

An entry that is left out never counts as committed, so a crash during the recovery does not apply it either.

A follower had the same trouble. If it held entries that the survivor lacked, it passed over the recovered range's entries with those indexes, and then went on
with the later ones. It now knows a recovery by the leap in terms, and drops its copy.

**Tests.** `recovery`: `TestARangeIsNotRevivedWhileItsNeighbourMayAbsorbIt`, `TestOnlyAMergeThatWasForgottenIsThawed`, `TestAThawInAnyLogIsKnownToTheLeftNeighbour`.
`replica`: `TestARecoveryLeavesOutAMergeThatWasAborted`, `TestARecoveryKeepsAReplicaThatItsOwnLogRemoves`, `TestARangeThatARecoveryLeftFrozenCanBeThawed`.
`follow`: `TestACopyWithEntriesThatARecoveryLostIsDropped`, `TestARecoveredRangeIsNewerThanALongerLostHistory`. The tester's script passed twice, with 12 recoveries each.

**Cost.** One more survey, a quarter of a second, for a range that waits. Followers take a new snapshot after a recovery. The survey's answer gains three fields.
