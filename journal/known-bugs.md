# Known bugs, and the test for each

## Bugs that other stores have had

These come from the trackers of YugabyteDB (YB), TiKV, PD, CockroachDB (CRDB) and etcd. `sim` `TestSeeds` reaches most of them
by chance. The tests below aim at them. Shoal has no leases, no `ReadIndex` and no elected timestamp oracle, so for those
bugs the table names the test of what takes their place.

| # | Bug | Test here |
| --- | --- | --- |
| 1 | YB 13688: a scan retried after a split visited only the first child | `sim` `TestRequestsThatRaceASplitReachEveryDeviceOnce`; `router` `TestTilingCountsEveryKeyOnce` |
| 2 | YB 12648: a batch of keys was routed by its first | The same `sim` test, with a read of several points and a write in no order |
| 3 | YB 32676: a count was one too high with a bound on a split key | `sim` `TestBoundsOnAndBesideEveryCut`; `acceptance` `TestAcrossCuts/odd_names` |
| 4 | YB 6285: a pre-split table counted rows twice | `acceptance` `TestAcrossCuts`; `storage` `TestRandomHistories`, against a model with no cuts |
| 5 | YB 1281: later pages read stale data | `sim` `TestPagesKeepTheirSnapshotWhileTheirNodesFail` |
| 6 | YB 975: totals diverged under clock jumps | `node` `TestSteppedWallClockChangesNothing`; `shoal torture --scenario wall-clock` |
| 7 | YB 16034: time stopped crossing one path | `sim` `TestAWriteIsSeenAtOnceThroughEveryNodeWhateverTheirClocks` |
| 8 | TiKV 8034: a merged-away leader went on reading | `replica` `TestAMergedAwayLeaderAnswersNothingThatItMissed` |
| 9, 10 | TiKV 1682, 14699: a read that waited was served after a split, by a leader or a follower | `replica` `TestAReadThatWaitsAcrossASplitIsNotAnsweredForTheOldSpan` |
| 11 | TiKV 15625: a leader transfer let a merge both commit and roll back | `replica` `TestEveryChangeSurvivesAFaultAtEveryStep/merge/leadership_moves` |
| 12 | CRDB 44878: a child inherited a stamp closed after the split | `replica` `TestAPieceInheritsNothingThatWasClosedAfterItsSplit` |
| 13 | CRDB 50265: a frozen range went on closing | `replica` `TestAFrozenRangeNeitherWritesNorClosesUntilTheAbort` |
| 14 | CRDB 60929: a lease's start counted as closed, and a merge forgot it | Only an entry closes. `replica` `TestAMergedRangeKeepsThePromisesOfItsRightSide`, after a transfer |
| 15 | CRDB 83345: a merge ignored the right side's faster clock | `replica` `TestAMergedRangeKeepsTheHigherLastAndOldest` |
| 16 | CRDB 162085: garbage collection raced a split and erased new rows | `storage` `TestExpirySparesWhatANewPieceIsGivenMeanwhile` |
| 17 | CRDB 131639: a slow disk left two leaseholders | `replica` `TestALeaderWhoseDiskStallsInAHandoverLosesNoWrite` |
| 18 | CRDB 20629: a crash within a split lost the child's Raft state | `replica` `TestAPieceKeepsItsVoteAndEntriesWhenItsSplitIsReplayed`, `TestEveryChangeSurvivesAFaultAtEveryStep/split` |
| 19 | CRDB 16749: a split overwrote the child's vote | No replica exists before its data. `replica` `TestAPieceThatDoesNotExistYetCastsNoVote` |
| 20 | CRDB 68539: the lease went to a replica that awaited a snapshot | `replica` `TestLeadershipIsNotGivenToAVoterThatAwaitsASnapshotOrItsHistory` |
| 21 | PD 4884: a re-elected oracle served stale time | `clock` `TestReadsNeverGoBack`, which restarts keepers and replaces their set |
| 22 | PD 8852: a node with a slow disk kept winning the oracle | `clock` `TestSlowDiskDoesNotStallTheClock`; `sim` `TestASlowNodeDoesNotSlowTheOthersClients` |
| 23 | etcd 20418: a repeated reply confirmed a newer read | Clock rounds are numbered. `clock` `TestReadsNeverGoBack` repeats and delays replies |
| 24 | etcd 12136: a new leader stayed in a joint configuration | `replica` `TestTheNextLeaderLeavesAJointConfiguration` |

Writing the 13 tests that were missing found none of these bugs here.

## Shoal's own

These are the ones that [the simulation](simulation.md) and [the independent check](independent-check.md) found, and those found
by reading the code with them in mind.

| Bug | Test |
| --- | --- |
| An ordered read looped | `sim` `TestAnOrderedReadCrossesAGapInTheLocalReplicas` |
| A learner's removal landed after its promotion | `replica` `TestARemovalMeantForALearnerSparesTheVoterThatItBecame` |
| A voter gave up a split that it had not applied | `replica` `TestAVoterAppliesASplitThatItAcknowledgedBeforeItGivesUpItsReplica`, `TestARemovalWaitsForItsSplitToBeSaved` |
| The same at a merge | `replica` `TestAMergedAwayReplicaWaitsForItsLeftNeighbour` |
| The same at a merge and then a split | `replica` `TestAMergedAwayReplicaStaysWhileItsLeftNeighbourHoldsASplit` |
| A deposed leader refused its vote | `replica` `TestADeposedLeaderThatNobodyToldStillVotes` |
| A stale voter refused pre-votes | `replica` `TestAVoterThatCannotCheckItsLeaderGrantsPreVotes` |
| A disk lost while two voters caught up | `sim` `TestADiskThatIsLostDuringCatchUpTakesNoHistoryWithIt`; `replica` `TestRealStorageKeepsAllHistoryWhenADiskIsLostDuringCatchUp` |
| A commit and a pull of history waited for each other | `replica` `TestALeaderLearnsOfACommitFromAVoterThatAsksForHistory`, `TestALeaderThatLacksHistoryLearnsOfASplitFromItsSource` |
| A frozen replica gave up its history | `replica` `TestAFrozenReplicaTakesNoSnapshotUntilItsMergeIsAborted` |
| A broken replica declined its only peer's snapshot | `replica` `TestABrokenReplicaTellsItsPeerWhatIsCommitted` |
| A disk restored long ago counted against a new set of keepers | `clock` `TestANodeThatForgotLongAgoCountsAtOnceAsANewKeeper` |
| A node that could not hear looked alive | `router` `TestOnlyAnAnswerShowsThatANodeCanHear` |
| A command that a leader held was no trouble | `sim` `TestACommandThatALeaderHoldsEndsWithinItsRequestsTime` |
| A leader with a slow network kept leading | `replica` `TestFollowersReplaceAFarLeaderOnce` |
| `40003` where `58000` was true | `sim` `TestARangeWithoutAMajorityRefusesAndOthersGoOn` |
| A paused node was never suspected | `router` `TestANodeIsAvoidedEvenIfHedgesEndedAllItsCalls` |
| A post's wait for the catalog came on top of its two seconds (found twice) | `httpapi` `TestAWritesWaitForTheCatalogCountsTowardItsPatience` |
| Each step of a statement had its own patience | `sql` `TestAStatementsStepsShareOnePatience` |
| Patience began again when trouble did | `sim` `TestARangeThatRecoversLateDoesNotPutOffAnothersRefusal`, `TestAChainOfOutagesDoesNotPutOffARefusal` |
| `now()` was 17.5 hours off | `clock` `TestRestartedKeeperDoesNotBelieveItsOwnWallClock` |
| `now()` was 1970 | `sql` `TestNodeThatHasNotHeardTheTime` |
| A slow disk kept a range frozen | `replica` `TestASlowDiskDoesNotKeepARangeFrozen` |
| A read hung after one dropped frame | `sim` `TestAHeavyReadSoonRepeatsRequestsThatWereLost` |
| A damaged manifest dropped readings | `storage` `TestDamagedManifestNeverLosesReadingsSilently` |
| Replicas ran on after their store had failed | `node` `TestReplicasStopAsSoonAsTheirStoreFails` |
| An error of an old catalog was passed off as the answer | `sql` `TestNodeWithAnOldCatalog`; `pgwire` `TestCutOffNodeDoesNotCallANewPasswordWrong` |
| `now()` lagged behind a slow keeper | `clock` `TestASlowKeeperDoesNotHoldBackARestartedNodesTime`; `sql` `TestNowComesFromAReadOfTheClock` |
| A detour hid whether its request had arrived | `transport` `TestDetourSaysWhetherItsRequestMayHaveArrived` |
| A backup lacked the readings of a table that was replaced | `backup` `TestBackupFailsIfATableIsReplacedWhileItsReadingsAreCopied` |

A test's name proves little. The ordered read's test passed with its fix removed, and always had: the read began in a range
that nobody was reading, and so went to a peer. It now counts the local scans, of which there are 23,530 without the fix.

Three attempts to script the stale voter had recovered by themselves. Its seed showed what they lacked. The voter must suspect the
leader's node *before* that restarts, or the restart itself ends the leadership. It must share another range with that node, or
silence does. And it must trust the node again before the first pre-vote arrives.
