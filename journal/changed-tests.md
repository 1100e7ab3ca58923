# Fault tests that were changed

A fault test that fails is answered by fixing the system. If the test itself is wrong, its replacement must be as strict, and
someone who did not write it checks that. This page has those checks: every assertion, limit, timing, workload or seed that was
changed or deleted. New tests are not listed, nor are calls that only follow a changed signature.

## Weaker, and restored

| Test | What had been lost | Now |
| --- | --- | --- |
| `sim`, a crash that peers do not notice | All the node's messages in flight were dropped. Packets on the wire do arrive, even after a restart, and every "kill all" is such a crash | They arrive in half of the cases |
| `sim`, a volume rolled back | Splits, moves and merges stopped for the second after it | They stop only while the cluster heals between two losses |
| `sim`, the start of a run | Faults waited until the new cluster had healed | One run in five does not wait |
| `storage` `TestRandomHistories` | A new loop for digests moved the window's start. So readings and buckets were seldom checked with a start on or beside a reading | The loop has its own window |
| `meta` `TestNodeIDsBelongToFolders` | It no longer expected a removed node's folder to be refused, and the refusal was gone too | The refusal is back. `node` `TestARemovedNodesFolderCannotJoinAgain` |
| `series` `TestCacheStaysWithinItsLimitAndKeepsWhatIsUsed` | The cache could be a tenth short of full, and not just one eviction | One eviction |

Only the fifth hid a change in behaviour. With the others restored, nothing failed.

As a second check, the whole simulation of a2d02d4, with its scripted cases, was run unchanged against the new code, but for one
method that an interface had gained. It passed, with 2,000 seeds and no late refusal.

## As strict, or stricter

| Test | Change | Verdict |
| --- | --- | --- |
| `sim`, a `58000` after 2 s | It fails the seed, and was only counted | Stricter |
| `sim`, the end of a run | Every replica must be rebuilt, and two disks must hold all history after each save | Stricter |
| `sim`, disk losses | Up to three, and a fourth kind. Half of the runs have none, as before. History comes at 64 KiB/s or more only in runs with several | Stricter |
| `sim`, the model's history | A peer serves it only on real storage's terms | Stricter |
| `sim`, the model's meta range | It ignores a deposed leader's late report, which had sent the model's repair to a dead node for ever | The same. The real balancer runs at the leader, and needs no such report |
| `sim`, a node that stops | That is allowed for the injected disk failure, and still for nothing else | The same |
| `sim`, steps toward a merge | They are the balancer's own, in either direction | The same |
| `sim` `TestAnOrderedReadCrossesAGapInTheLocalReplicas` | A pause of 50 ms, another span, and a count of scans | Stricter: the old form passed without its fix |
| `torture`, refusals | `53000` and `40003` are held to the 2 s too. During the flood of the new scenario `overload`, refusals are not timed, but since `c441767` a missing reply fails it | Stricter in every old scenario |
| `torture`, clients | The old ones keep their numbers and pauses, and nine are added. The tables are its own, so the default ones are left to `shoal bench` | Stricter |
| `torture`, `backup` | It starts again if one of the new clients dropped a table under it, and on no other error | The same |
| `torture`, reading through every node | It is skipped only between the laps of a cluster that runs elsewhere | The same |
| `replica` `TestASplitWaitsForAMajorityWithAllHistory` | Any error will do in place of `Busy`, but the split must not commit later either | As strict on what matters. The rule moved from the proposal to the commit |
| `replica` `TestAVoterAppliesASplitThatItAcknowledgedBeforeItGivesUpItsReplica` | It loses the piece's messages, and not their whole frames | The same |
| `replica`'s test store | A peer needs the whole span and the newest write to serve history. The meta range has none | Stricter |
| `replica` `TestRandomFaults` | Some additions of a read replica add two | The same |
| `replica`'s tests of what a split inherits, of a frozen range and of a merged one | The check of the last stamp moved to `TestAMergedRangeKeepsTheHigherLastAndOldest` | At least as strict |
| `clock` `TestRelaysBoundEveryNodesLoad` | It allowed 36 askers for a while, and is back at 16 | As at first |
| `clock` `TestOneLossChangesFewRelays` | It compares the two relays that have connections, and not the spare that was added later | The same |
| `router` `TestTheBacklogTightensInAnOverloadAndRecovers` | It went with the backlog. Four tests cover the gate, and `sim` `TestAnOverloadedNodeRefusesAndRecovers` is unchanged | The same |
| `load` `TestSamplesFollowCostNotCount` | Other costs, in the same ratio | The same |
| `storage` `TestLargeTableStreamsAndStaysOutOfMemory`, `TestIntentsFollowTheirRows` | They no longer check a call and two fields that were deleted | The same for what remains |
| `storage`'s fixture | Format 1 is refused, and no longer opens. Blocks and rollups must equal the fixture's byte for byte | Stricter for format 2. Old folders need a backup and a restore |
| `nodetest`, waiting for replicas | It also waits for the meta range's five voters, and each cluster has its own loopback address | The same: no limit or fault changed |
| `gossip` `TestRoutesFollowTheLinksThatGossipKeepsOpen` | Its limit of 5 hops on average failed by chance, since the first hop is drawn at random. Now each path must be the shortest after that hop, and the mean distance at most 4 | Stricter on each path. The mean no longer depends on chance |

## A slow disk in `TestRandomFaults` also slows applying

Ranges are now applied apart from the loop, so that is a new thing which can be late. Half of the slow-disk faults also delay
every apply by a quarter as much. No check, limit or seed changed, and the test was not failing.

The check of that change: a slow disk now does more, and the random draws are the same. Stricter.

## Followers, hubs, the adaptive lead and retention by table

Every change to a fault test since `da6b425` was read, in `sim`, `replica`, `torture`, `node`, `router`, `clock`, `gossip`, `balance`, `meta`, `transport` and `storage`.

### Weaker, and restored

| Test | What had been lost | Now |
| --- | --- | --- |
| `torture`, retention | Its tables got their retention by `ALTER TABLE`, after which nothing is freed for a day. So no node deleted anything, and `wall-clock` could do no harm | It calls `shoal.free_expired`, and also keeps a table whose readings last 8 s |
| `simulator` `TestNewClusterSpreadsAndRepairsAcrossZones` | 18 nodes instead of 30, since data now stays in a pool. Repair with nodes outside the pool was not tested | Both sizes |
| `node` `TestExpiryWaitsForEarlierSnapshots` | Deleted with the code that it tested, and its successor's wait had no test | A test of that name covers the new wait |

### As strict, or stricter

| Test | Change | Verdict |
| --- | --- | --- |
| `sim` `TestAChainOfOutagesDoesNotPutOffARefusal` | Followers are off | The same. With them on, the statement finishes on a copy before the second outage, so nothing is tested |
| `sim` `TestManyGatewaysCannotBuryARangesHolders`, `TestAHotRangesReadsSpreadOverAllItsReplicas` | Followers are off | The same: the scenes never had a balancer, so their replicas were fixed. With followers on, the first answers 4.4 times what its holders can, and a read 3 s after the flood took 30.4 ms against its limit of 30 |
| `sim` `TestOthersFinishACommitWhoseCoordinatorDied` | A commit may succeed before its node dies, and there are twice as many moments of death | The same. Only the commits that were cut short count toward "both sides of the decision" |
| `sim`, scenes with read replicas | They use further voters, or a follower | The same limits |
| `sim` `TestSeeds` | No read replicas. Hot spots, followers, hubs, catalog changes and clusters of 8 are added, with floors on how often each happens. A wrong guess is excused only if it gave no answer | Stricter |
| `sim/remove-safeguards` | Five more removals | Stricter |
| `replica`, the test clock | It ticks every 1 ms, not 5 | Stricter: a write may land 25 ms ahead, and could land 80 |
| `replica` `TestReadersFindTheirStampClosedAndWritesLandBeyondIt`, `TestAFloodOfWritesWaitsOutsideTheLog`, `TestHandoverAndCloseLeaveNothingToReplay` | A second of reads comes first, as one read no longer starts a lead. The bound on entries follows the tick | The same: no reader may wait |
| `replica` `TestReadersBarelyNoticeALeadersFailure` | Only a comment | The same limits, with a shorter lead |
| `replica`, scenes with a read replica | They use a learner that never completes, or a voter | The same |
| `replica` `TestRandomFaults` | Each addition is of a voter | The same for what exists |
| `clock` | Limits are in time, not ticks. No node may have more than 16 askers, the keepers included | The same, and stricter |
| `ask` `TestRepeatsStayWithinTheirBudget` | A tenth of the requests, where hedges had a twentieth | A changed design: the budget now pays for retries and probes too, which had none. `sim` `TestALostMajorityMultipliesNoMessages` bounds the sum |
| `ask` `TestAReplyClearsASuspect` | It no longer checks that a peer's request clears nothing | Requests now go to another package, which cannot reach the suspects |
| `storage`, expiry | A scan of freed times gets an error, where it was kept whole | As strict: neither is a partial answer. The wait moved to the node |
| `storage` `TestRandomHistories` | A view below a purged deletion may be refused. Deletions, backfills and classes are added | Stricter |
| `simulator` `TestFirstLoadSpreadsOverAnIdleCluster` | A small fleet must stay on 9 to 18 of 600 nodes, and had to reach 90 | A changed goal, and no fault test. The bound on the heaviest node stays |

Deleted with what they tested: adding read replicas and sharing their snapshots (`replica`, `sim`, `policy`), detours (`transport`, `gossip`), the
heavy lane and the turnstile (`router`), and the unhurried range's count of messages. `sim`'s tests of followers and hubs, `cpu` and `admission` cover their successors.

## The benchmark's client under faults

`shoal bench --faults` avoided a node for 2 s after 30 ms of silence, even if it answered a moment later. A failover now stalls all nodes for about 50 ms, so the client avoided
every one, and then sent a sixth of the queries to the paused node. It now stops avoiding a node that answers. No limit, fault, timing or budget changed. This was done after a
run had failed, and makes the benchmark easier to pass; [lead.md](lead.md#why-it-had-to-change) has that run. The simulation's limit of 100 ms on every read is unchanged.

The check of that change: **weaker as a measure of latency, and not restored.** What is checked of answers and writes is the same. The store did change, since a failover now stalls readers
for about 50 ms, and the old client turned that into a worst second of 2 s. A client that trusts a node which has answered is reasonable. But the worst second under a pause
is comparable only between runs of one client, and a client that gives up on a node after 30 ms may see the old figure.

## Other changes that were checked

| Test | Change | Verdict |
| --- | --- | --- |
| `bench` `TestAnAcknowledgedWriteThatIsLostVoidsTheRun` | Its proxy lies only to a POST, since a new request for metrics used the lie up | The same: one write is lost, and the run must be void |
| `simulator` `TestPoolFollowsSizeAndLoad` | Each line's writes went from 150 to 250, and the pool may shrink to four times its size by data, 108, where it had to reach 90 | Weaker, though no fault test. The policy now keeps more nodes: the old form leaves 99 and fails, and the new one leaves 93 |
| `admission` `TestOnlyBacklogsGiveWayToQueries` | Other sizes, and a slower pace for a backlog beside queries | Follows a changed constant. No fault test |
| `torture`, cursors | A quarter of the pauses last up to 2 s | Stricter |
| `simulator` `TestPoolFollowsSizeAndLoad`, again | The pool by size is 31 to 40 nodes, so the bound after load is up to 160 | Weaker again, with a changed goal. No fault test |
| `storage`, reads without a cutoff | The cutoff moved from the view into each window, and the model's with it | The same times are compared |
| `clock`'s three tests of relays | They went with `clock.Relays`. `hub` `TestRelaysBoundTheClocksLoadAndFormNoCycle` covers the new choice | Weaker in reach: 18 askers for 16, and a seventh of 800 nodes down, where up to nine tenths of 2,500 were. They test a pure function, and cause no fault |
| `sim` `TestASlowNetworkDoesNotMakeFollowersChurn` | Its limit was raised from 28 changes of feeder to 56 after it failed, before it was first committed | Weaker than first meant, and fitted to the 52 that occur. It still tells the fix from its absence, which gives 156 and 6 snapshots. Loading none is still required |
| `sim` `TestACrowdWhoseReadsAreStuckFollows` | Changed after it failed, before it was first committed | The earlier form is not in the history, so they cannot be compared. It requires all 37 nodes to follow, but reports late reads itself, and so does not test that the router does |
| `torture`, the story of a late commit | It sends its statements singly, after a message with two was refused in 2.85 s | Each is still held to 2 s, and the commit's check is the same. Its author made this change, and **nobody else has checked it** |

## Torture's story of a late commit (`338c8b5`)

It sent two statements in one message, and once got its refusal after more than 2 s. It now sends them singly. A second reading found the limit, the faults and the
checks of the commit unchanged, and the deadline is by design one for each statement. But this story no longer holds a message of several statements to 2 s in all, so it is narrower than it was.

## Evidence for a missing majority

`ask` `TestALastingOutageIsRefusedQuicklyUntilEvenASlowClockAnswers` used a stand-in for the clock, and what it tested has moved into the clock. It is now a scene of `sim` with the real one, and the same
ten clients, 5 s of outage, 50 ms round trip, 2,000 refusals and 100 ms. `TestAChangeOfTheCatalogEndsInTimeAndKeepsItsDoubt` is given a clock that is silent. Neither had failed.

## The weaker tests above, again

| Test | Now |
| --- | --- |
| `sim` `TestASlowNetworkDoesNotMakeFollowersChurn` | Back at 28. A follower backs off sooner from a feeder that is only slow, and five seeds give 10 to 25 changes |
| `simulator` `TestPoolFollowsSizeAndLoad` | The bound after load is back at 90, which the run meets exactly. The pool shrinks once it is 2.5 times too large, where it waited for 4. The load stays at 250, and the pool by size at 31 to 40 |
| The clock's relays | `hub` `TestRelaysStayBoundedWhileNodesAreDown` has the old reach: 16 askers, up to 5,000 nodes, and up to nine tenths of them down, with as many hubs as the size calls for |
| `torture`, the story of a late commit | Not restored. A message would need one deadline for all its statements, and a long script that had waited 400 ms in all would then be refused halfway |
| `shoal bench --faults` | Not restored. The old client needs a failover to stall readers for under 30 ms, and it takes about 50 |

## The check of the changes since `754dfa4`

Someone who wrote none of them read every change to an existing test, the two sections above included. `torture` and the benchmark's checker did not change.

| Test | Change | Verdict |
| --- | --- | --- |
| `sim/remove-safeguards` | Not changed when the packages moved, so it could not run | **Lost, and restored** in `dfd4b51`. All 17 removals are caught within 300 seeds |
| `TestALastingOutageIsRefusedQuicklyUntilEvenASlowClockAnswers` | Moved from `ask` to `sim` | Stricter: the same clients, times and limits, with the real clock |
| `ask` `TestAChangeOfTheCatalogEndsInTimeAndKeepsItsDoubt` | Its clock is silent | The same assertions. `58000` now needs that evidence, and no case here has a clock that answers |
| `sim` `TestASlowNetworkDoesNotMakeFollowersChurn`, `simulator` `TestPoolFollowsSizeAndLoad` | 28 for 56; 90 for up to 160 | Stricter |
| `sim` `TestSeeds` | A hot spot also invites followers, and a node's random hubs are its feeders, cycles and all | Stricter. Nodes without hubs still find feeders the old way, and no fault, check or floor changed |
| `sim`, two scenes of a bulk load; `replica` `TestRandomFaults` | Their bodies moved into helpers | The same |
| `replica`'s other tests | Calls follow the split of `Host` | The same |
| `cpu`'s tests | The real collector is hidden from them | The same limits. One new test covers the collector |
| `admission` `TestOnlyBacklogsGiveWayToQueries` | Beside queries, only tiny live requests must pass unhindered, where those of 2,000 readings had to | Weaker, as bursts are now spread by design. No fault test |
| `admission` `TestRequestsThatNeverLeaveHoldUpOthersOnlyBriefly` | Its waiting request has 17 readings, not one, which no longer waits | The same |
| `sim/remove-safeguards`, one stamp for a read | It follows `0802d80` | **Weaker, and not restored.** It is missed by 400 seeds, where seed 4 had caught it by a client's error. The script fails on that, until a scene has two hubs answer one read at different stamps |

## Two weaker tests, restored

| Test | Now |
| --- | --- |
| `torture`, the story of a late commit | It sends several statements in one message again, exactly as before `338c8b5`. [They now share their waits](bugs/each-statement-had-its-own-deadline.md) |
| `sim/remove-safeguards`, one stamp for a read | [Caught again](bugs/one-stamp-for-a-read-was-not-simulated.md) |

## The check of the changes since `8c18952`

A model that wrote none of them read every change to an existing test up to `40acbba`. It also removed safeguards to see whether tests that had *not* changed still noticed.

### Tests that the wait after a restart had blunted

A restarted replica or keeper now [waits 10 s for a silent voter](bugs/volume-rolled-back-in-place.md). Tests that expect a refusal after an old disk returns looked only within those 10 s,
when any restarted node refuses. Each keeps its first look, and now looks again after the wait.

| Test | Before the second look | Verdict |
| --- | --- | --- |
| `sim` `TestAnOldDiskCannotHelpElectALeaderThatLacksWrites` | Passed with the check of the files removed | **Weaker, and restored.** It fails without either old-disk check |
| `clock` `TestForgetfulKeeperIsAbsentUntilItCanCatchUp` | Passed with keepers that never count as forgetful | **Weaker, and restored.** It fails with them |
| `torture`'s `old-disk` and `old-volume`; `node` `TestRestoredFilesCannotUndoAWrite` and `TestWitnessedRollbackCannotUndoAWrite` | Looked only within the wait | **Weaker by reading, and restored** |
| `replica`'s `mustHaveNoLeader`, `clock` `TestANodeThatForgotBeingAKeeperStaysAbsent` | Still failed with the safeguard removed | They too now go on past the wait |

### Removing the simulation's safeguards

With 200 seeds, `remove-safeguards` caught 17 of its 19 removals.

| Removal | Finding |
| --- | --- |
| Inheritance at a split | Seed 470 catches it, where 149 did before the seeds changed. The script runs 2,000. `replica` `TestPiecesOfASplitInheritWhatWasClosed` passes without it, as it did at `8c18952` |
| A keeper's tenure, which is new | The script did not run the scene that catches it, and now does |

### Tests that were changed

| Test | Change | Verdict |
| --- | --- | --- |
| `replica` `TestWithoutAMajorityARangeRefuses`; `clock` `TestRestartedKeeperDoesNotBelieveItsOwnWallClock` and `TestASlowKeeperDoesNotHoldBackARestartedNodesTime` | A bare majority gets 10 s more to serve after a restart | **Weaker in time, and it cannot be restored:** that wait is the fix, and its documented cost. The margins after it and the assertions are the same |
| `torture`'s `old-volume` | The anchor is deleted with the rollback | The same: otherwise the anchor would do the witness's work |
| `torture`, silence | Only a request's own limit counts | The same limit. [The old test was wrong](bugs/torture-took-the-floods-end-for-silence.md) |
| `torture`, the story of a late commit; `sim/remove-safeguards` | Several statements in a message; two more removals and a scene for a third | Stricter. The removal of the clock's push follows the code |
| `sim`, the catalog of a read | The check moved from reads on a guess to the audit of all reads, and has three more rules | Stricter |
| `sim` `TestSeeds` | Two more numbers are drawn, for tiny replies. Intents end in steps, as in the real store | As strict. Each seed plays another run, and no fault, count of seeds or floor changed |
| `clock` `TestReadsNeverGoBack` | All reads must lie in one order | Stricter |
| `meta` `TestChooseKeepers` | A case that expected the fall to one keeper has a fourth machine. Three new cases | Stricter: [the old expectation was the bug](bugs/two-drains-at-once.md), and a new case forbids it |
| `sql` `TestInterleavedSessionsMatchASerialModel` | `40003` is no longer allowed, and the second of two transactions that replace a table must fail. A statement may get `40001` after such a clash | Stricter. The model itself must show the clash |
| `node` `TestReplicasStopAsSoonAsTheirStoreFails` | The store is failed by a command of a newer format, and not by an empty one | The same assertions |
| `storage` `TestASaveWritesOnlyTheGroupsThatChanged`, `TestDamageIsReportedAndNeverServed` | The damage is reported for the range, and not for the store | The same error is demanded |
| `storage`'s random histories | The view that reads rows after each step says that it reads only that table | The same comparison. The views that read everything are not narrowed |
| `storage` `TestOtherFormatsAreRefused` | Format 5 for 4 | The same |
| `series` `TestCacheStaysWithinItsLimitAndKeepsWhatIsUsed` | It also counts what the cache adds to a column | Stricter on the limit. The floor falls by one such addition |
| `difftest` | A quarter more queries, with texts, and some through views | Stricter |
| `node` `TestFullDisksRefuseNewDataAndNothingElse`, `gossip` `TestEveryFieldOfALoadTravels` | More statements; nested fields | Stricter |
| `client` `TestTLSIsVerifiedOffLoopback`; `pgwire` `TestWhatASessionKeepsCountsTowardTheBudget` | More cases; the first of each kind must be accepted, and the case of a cursor is a test of its own | Stricter. That test measures what the session holds, and not a refusal |
| `replica`'s cluster and store, `admission`, `client`, `readings`, `importer` `FuzzSheet`, `sql`'s benchmarks | Calls follow the code. Anchors and a thin link are off unless a test asks, and the stand-in store has a lock | The same |

## A recovery that names an unknown node

`recovery` `TestOneNodeOfThreeBringsTheClusterBack` expected an order that named node 9 of a cluster of three to be refused. Such a node may have joined without the survivor hearing of it,
so the order is now right. The test names node 90,000 instead. `TestANodeThatNoSurvivorHeardOfMayBeNamedAsLost` checks that node 9 is still refused by a meta range that has a majority.

## The check of the changes since `40acbba`

A model that wrote none of them read every change to an existing test up to `bc0f9d1`, the recovery above included.

| Test | Change | Verdict |
| --- | --- | --- |
| `console` `TestPageSaysWhatIsWrongOrUnknown` | The page is given the words "memory full", where it was given a node's load | **Weaker, and restored.** The step from the load to the words had moved to the server, where nothing tested it for memory. `backend` `TestANodeThatIsUpSaysWhatIsFull` does |
| `console` `TestOverviewCountsInsertsAndKnowsItsOwnFullDisk` | It waits for the words, and not for the flag | Stricter: the words come from the flag |
| `torture`, the audit of each node's replicas | The audited node may refuse | As strict. That holds only for the added reads, while the node is kept from other replicas. They must still end within the same limits, and succeed in the end. The read through every node comes first and the old audit last, and neither excuses a refusal |
| `torture`, the old audit | It comes after those of the replicas, and also sums the archive without its summaries | Stricter. A wrong answer in the seconds by which it is put off fails the audits before it |
| The old-disk tests of `sim`, `clock`, `replica`, `node` and `torture` | They look again after the wait | Stricter. Each first look is at its old time |
| `sim/remove-safeguards` | One more scene may catch a removal | The same: every removal must still be caught |
| `acceptance`'s upgrade tests | Four nodes for three, remade fixtures, and both releases | Stricter. Every old assertion stays, and the second opening is read through each node's own replicas |
| `recovery` `TestOneNodeOfThreeBringsTheClusterBack` | Node 90,000 for 9 | Narrower by design: the old refusal was the bug. The other wrong orders stay, and node 9 is refused wherever that can be known |
| `storage` `TestARevealSaysIfAnyReadingWasLeftOut` | The case of a stage with no room is a test of its own, and expects the later stages to be left out too | Stricter: the old count was the bug. A late stage must still give `Unfinished`, now beside one that is applied |
| `router` `TestADevicesReadingsOfOneRequestAppearTogether`, `node` `TestFullDisksRefuseNewDataAndNothingElse` | More cases | Stricter |
| `recovery` `TestTheNewestLogIsRevivedWhateverHistoryItLacks` | It compares the copy's node, and not the whole copy | The same: the two copies are on different nodes |
| `meta`, `transport`, `reserve`, `sql`, `exec`, `ask`, `protocol`, and the stand-ins of `sqltest` and `sim` | Calls follow the code | The same |

## A test that could not fail

`replica` `TestPiecesOfASplitInheritWhatWasClosed` passed when pieces inherited no closed stamp. They also inherit the reader's demand, and closed the stamp anew before the first write.
It now also runs with all nodes restarted before the split, which forgets the demand, and reads further ahead. Without the inheritance it fails. The old assertions stay.

## A token that vanishes under its drop

Torture's story of a token took `42704` from its tidying up as undocumented. After a drop with an unknown outcome that is [a right answer](bugs/torture-blamed-a-token-that-was-dropped-twice.md).
It is now accepted only then, and only for that token. The story's own drop must still succeed. `TestATokenMayVanishUnderADropOnlyAfterAnotherWasInDoubt` checks the rule.

## The waits that a message's statements share

`sql` `TestAMessagesStatementsShareTheTimeThatTheyWereHeldUp` expected three statements that each wait 300 ms to share nothing, which was [the bug](bugs/short-waits-put-off-a-messages-refusal.md). They now share all.
Its pipeline announces its length, as the server does. `TestALongScriptsStatementsTakeOverItsAgeButNotItsWaits` checks that a long script still takes over no short wait.

## A backfill that was skipped

`durability` took a backfill for saved [although the range had answered that it skipped it](bugs/durability-test-took-a-skipped-backfill-for-saved.md). It now sends it again,
but only if the answer says so, a `Reclaim` has named the sensor, and a read finds it absent. No fault, limit or comparison changed.

## The simulation's model of a corrected sensor

It skipped single readings after a deletion, as ranges did. It now [holds back the device](bugs/good-readings-late-beside-a-delete.md), as they do. The workload, its checks and its seeds are unchanged.

## Tables that were replaced, and not yet deleted

`storage` `TestFreeingPartOfATableNeedsNoRoomForAllTheRest` failed about once in 130 runs on a crowded machine. It added up the files just after a compaction, when Pebble still held 13 MB of replaced
tables for a reader of its own, and let them go a moment later. It now holds the live tables to the same limit at that moment, and then waits until the files are within it too. The limit on the peak is the same.

## A hole on every voter

Two tests expected such a hole to be given up by itself, which was the bug. `durability` `TestReplicasWithHolesAreRebuiltFromTheirPeers` now demands a refusal, a problem and a failed `/ready`,
then runs a recovery under writes, and only then expects the same counts as before. Its fourth node joins after that. The end of `storage` `TestAPullThatLeavesAHoleIsNotComplete` is replaced
by `TestAHoleThatNoVoterCanFillRefusesOnlyWhatMayBeInIt`. Other tests call `Settle`, which was `GiveUp`.

## Held readings that are no longer sent again

A range now [holds a write only for a deletion of its times](bugs/held-readings-sent-again.md), and the simulation's model of a range does the same. Its workload, checks and seeds are unchanged.
`storage` `TestAHeldRevealKeepsItsStagesAndIsAppliedOnce` expected a second Reveal to apply held Stages, which was the bug. `TestARevealIsHeldOnlyByADeletionOfItsTimes` replaces it, and still
demands that a repeat applies nothing. `TestDelayedAndRepeatedWritesUndoNoDeletion` runs as before, and again with stamps so far apart that one replica still joins tombstones.

## The simulation's time for a script

A script had its length and 30 s, for up to three disk losses and two heals between them. Seed 3584 of `4c62484` ran out: each time a disk was lost while another voter restarted, so each heal began with
the 10 s wait of a bare majority. That wait is needed, since the restarted voter and the silent one may have committed what the third lacks, and nothing tells a lost node from a slow one.

The limit is the same, but time does not count while a heal between losses has a range with a lost voter, no leader, and no majority without voters that restarted in the last 10 s.
That is at most 10 s for each heal. The limits for serving and healing after the script are unchanged, and so are the seeds' events. `TestAHealIsExcusedOnlyTheWaitOfABareMajority` shows that a loss or a restart
alone is excused nothing.

## The kind of Write under power cuts

`durability` sent the Write of earlier releases, which routers no longer send. It now sends whole Writes, and takes a held backfill as it took a skipped one. No fault, limit or comparison changed.

## The heap after a small command

`storage` `TestOneRejectedTextForManyReadingsFitsInMemory` failed once on a crowded machine, with 66 MiB for a limit of 64. It read the heap while Pebble was flushing and compacting, and so found 28 to 59 MiB in 30 other runs.
The tests of `growth_test.go` now read it at rest, where it is 10 to 28 MiB, and allow 48 instead of 64. Without rows going ahead of their save they still fail, with 95 and 117 MiB.

## The check of the changes since `bc0f9d1`

A model that wrote none of them read every change that alters or removes something in an existing test, up to `a2fc7fb`. That includes all the sections above from "A test that could not fail" on.
Where a verdict says that a test fails without something, that was tried on a scratch copy. The other verdicts are by reading.

| Test | Change | Verdict |
| --- | --- | --- |
| `router` `TestAReadingIsNotLateBecauseOfItsOwnRequest` | Removed in favour of `TestWritesDeletionsAndReadersRace` | **Weaker, and restored** unchanged. In the race, the deleted newest reading lies between two requests, so no small request had one sensor's readings on both sides of it |
| `sql`, `differences.txt` and `refusals.txt` | Patterns that are no longer refused moved to `captures.txt`, and three that never were refused were dropped with them | **Weaker, and restored:** `TestGroupsThatAreRepeatedLazilyMatchAsInPostgres` |
| `durability`, the kind of Write | Unchanged while the routers' kind changed | **Weaker, and restored.** No power cut met the command that routers send. Eight clusters passed with it. The earlier kind, which old logs hold, now meets none |
| `sim`, the time for a script | A heal between two losses is excused the wait of a bare majority | **Weaker in time, and it cannot be restored:** that wait is a fix's documented cost. It gives up to 20 s more than 34. Of seeds 1 to 200, eight are excused anything, three of them over a second, and none needs it. Other ranges gain that time too. The checks of answers and the later limits are the same |
| `durability`, a backfill | Sent again if the range says that it left it out, a `Reclaim` has named the sensor, and a read finds it absent | As strict for what is acknowledged: a backfill that the range accepts is never sent again. A needless refusal for such a sensor now goes unnoticed |
| `sim/corrections.go`, twice | The model of a range holds devices back | As strict: the client and its checks are untouched. But they are weak. With a router whose writes ignore every deletion, seeds 1 to 900 pass, as they do at `bc0f9d1`. `TestAPausedWriteBringsNoDeletedReadingsBack` fails. With a model that ignores a backfill's outdated check, seeds 1 to 200 pass at both |
| `torture`, the story of a token | `42704` is accepted in the tidying up, after a drop of that token with an unknown outcome | As strict. Such a drop ends the story, so its own drop is never excused |
| `sql` `TestAMessagesStatementsShareTheTimeThatTheyWereHeldUp` | Short waits are shared, and the pipeline announces its length | Stricter, and it fails without the sharing. A message that is not known to be short follows another rule, which the test of long scripts checks |
| `storage` `TestFreeingPartOfATableNeedsNoRoomForAllTheRest` | Live tables at once, and files after a wait | The same limits, and it fails without the compaction. Files that were never deleted would show only as the suite's timeout |
| `storage` `growth_test.go` | The heap at rest, and 48 MiB for 64 | As strict. Without rows going ahead of their save, the same two tests fail in the old form and the new, by the same amounts within 1 MiB |
| `durability` `TestReplicasWithHolesAreRebuiltFromTheirPeers`; `storage` `TestAPullThatLeavesAHoleIsNotComplete` | A hole on every voter is refused until a recovery | Stricter: the old expectation was the bug. The first, and the second's replacement, fail if a hole is given up by itself |
| `storage` `TestAHeldRevealKeepsItsStagesAndIsAppliedOnce`, `TestDelayedAndRepeatedWritesUndoNoDeletion` | Replaced; a second pass | Stricter. A repeated Reveal must still apply nothing, now after either outcome. The second pass keeps joined tombstones in the test |
| `replica` `TestPiecesOfASplitInheritWhatWasClosed` | It also runs after a restart | Stricter, and it fails without the inheritance |
| `router` `TestGoodReadingsAreSavedBesideADeletionOfOthers` | Removed | As strict: the race has both its scenes, and also checks what queries see. It still passed, five times in five |
| `sql` `TestAnAmbiguousMatchIsDividedAsInPostgres` | It was expected to fail, and is now a line of `captures.txt` | Stricter |
| `storage`'s tests of damage and losses, `protocol` `FuzzMessages`, `importer` `FuzzSheet` | Calls follow the code | The same |

## Commits in doubt

`sim` `TestRowsOfACommitInDoubtAreRefusedOnlyUntilItsAnchorIsBack` pinned [the bug's](bugs/rows-of-a-commit-in-doubt.md) refusal, and is gone. What it said of the neighbours and of the outage's end moved to the test of what is left.
`TestAFrozenCoordinatorDoesNotDenyItsCommit` freezes its coordinator at the last `Decide`, as before, which is now the second. The seeds have one more client, which has verdicts forgotten. `shoal torture` is unchanged.

The check found both weaker: the frozen coordinator no longer reached either guard against denying a commit, and nothing timed an interrupted commit's own answer. Both are restored as it proposed.

## Secure writes, doubted holes and tables of one kind

| Test | Change | Why |
| --- | --- | --- |
| `replica` `TestAMergedAwayReplicaStaysWhileItsLeftNeighbourHoldsASplit`, `TestALeaderLearnsOfACommitFromAVoterThatAsksForHistory` | Their write is awaited until its commit, and then checked as if it were acknowledged | They keep the commit from every follower, so it is no longer answered |
| `replica` `TestAReplicaKeepsAWriteOfItsLastMomentThatTheRangeWentOnWithout` | Plain, with either leader, and the third voter down or deaf | Fixed |
| `replica` `TestAReplicaThatWasMovedAwayStaysUntilANewerOneAnswers` | It asks that the replica runs and has its whole log, not that it has applied the write | The write is now answered later, so the crash comes before that replica logs the commit |
| `storage` `TestAHoleThatNoVoterCanFillRefusesOnlyWhatMayBeInIt` | The retention takes the first block, not none | A smaller cutoff no longer blinds the audit, which the test needs |
| `storage` `TestWhatTheFirstReleasesRetentionFreedIsNoHole` | The range settles its doubt first | It would otherwise wait for its voters. A false hole fails that step |
| `storage` `TestOnlyAReadThatTheDiskKeepsRefusingIsDamage` | The scrub gets a step for each table | A flush now makes several |
| `storage` `TestScrubFindsDamageThatNoQueryReads` | It flips a byte of a middle block, not the middle of every table | The records now have a table of their own, whose damage is found at once |

## Tests that a pause could fail

These were found by running the suite again and again on a crowded machine, and by stopping the test's process for up to half a second at random moments.

| Test | What was wrong with it | Change |
| --- | --- | --- |
| `node` `TestMajorityRestartsWithNoOperator` | It demanded `58000` at the first try. A node that lacks the CPU for a third of its wait has no evidence, and rightly gives `53000` | It asks again after `53000` only if a ticker saw the process lose 50 ms during that try. It must get `58000`, and fails on any other result. The first answer, and that it comes within 2 s, is checked in simulated time by `sim` `TestTheOnlyNodeThatIsBackNamesTheMissingMajorityAtItsFirstTry` |
| `node` `TestCrowdJoinsThroughOneNodeAtTheFirstTry` | The 300 joiners share a process, and some lacked the CPU for the whole second of their dial | A dial that timed out is made again. A failed handshake or request still fails the test |
| `pgwire` `TestWhatASessionKeepsCountsTowardTheBudget` | Each load began without waiting for the node to end the last session, which held the whole budget | It waits for the node to hang up. In 72 such ends, no reserved memory was left |
| `acceptance` `TestDeploymentAsDocumented` | Under `nohup` its nodes ignored SIGHUP, and it never ended | They get the signal's default |
| `backup` `TestARetentionThatWouldHideTheBackupIsWithheld` | By reading: it had 3 s to start a node and take a backup | The restoring cluster's clock is two hours ahead |
| `difftest`, PostgreSQL's port | By reading: another program could take it between its choice and the server's start | The server has a loopback address of its own |
| `acceptance` `TestAcrossCuts/transfers` | Its contending clients never retried, so it asked a starved machine to meet the [deadline](../docs/internals/routing.md#errors) 80 times. With several copies on two crowded cores, up to seven runs in nine failed | The same on a quiet machine, and **weaker in time on a crowded one:** a transfer that gets `40001`, `53000` or `40003` after 1.5 s or more is sent again if a ticker saw the test's process lose 50 ms meanwhile, at most ten times for a client. Any other error still fails. Each client must still save ten transfers, every total must be 0, and the balances must be exactly those of the saved ones, with each in doubt whole or absent. That contention alone refuses nothing is checked in simulated time, by `sim` `TestACommitOutlastsOlderOnesThatKeepAbortingIt` |

## The check of the changes since `29e4d2a`

A model that wrote none of them read every change that alters or removes something in an existing test, up to `e7c2245`. That includes the sections above from "Commits in doubt" on.
Where a verdict says that a test fails or passes without something, that was tried on a scratch copy. The other verdicts are by reading.

### Weaker

| Test | What was lost | Now |
| --- | --- | --- |
| `sim` `TestAFrozenCoordinatorDoesNotDenyItsCommit` | Its client simply got success, so it passed without either guard against denying a commit. At `29e4d2a` it failed without the guard. No other test of `sim`, `router` or `txn` failed without that of a lone part | **Restored**, with two scenes. Each fails without its guard |
| `sim` `TestRowsOfACommitInDoubtAreRefusedOnlyUntilItsAnchorIsBack`, removed | Nothing demanded the interrupted commit's own answer within 2 s | **Restored** in its successor, which is otherwise stricter: the loss falls on each step, in either range |
| `node` `TestMajorityRestartsWithNoOperator` | `53000` passed for 85 s, on a quiet machine too | **Restored** for a quiet machine. A try during which the process stalled is still repeated |
| `acceptance` `TestAcrossCuts/transfers` | Up to 80 late errors passed, on a quiet machine too | **Restored** for a quiet machine, and **weaker on a crowded one**, as described above. With no error excused, it passed three times in three on 16 busy cores |
| `storage` `TestWhatTheFirstReleasesRetentionFreedIsNoHole` | An upgraded range had to serve its archive at once | **Weaker, and it cannot be restored:** the wait for the voters is a fix's documented cost. It fails if the audit ignores the retention. Its second start, which was another first one, must now serve at once |
| `backup`, two tests of large defaults | Their set-up was repeated after any error | **Restored**, and the deadline was fixed in the store |
| `sim` `TestACoordinatorThatOutsleptItsVerdictClaimsNothing` | The verdict has 70 s to be reached and forgotten, and had 40 | **Weaker in time, by design:** readers now abort no commit in its lifetime of 30 s. Each read still has 2 s, and it fails if the coordinator claims to know the outcome. It has since been restored to 40 s |
| `importer` `TestASecondHeaderIsToldFromAnEvent`, `TestASecondHeaderMayHeadItsTimesWithAnyWords`, `TestBadRowsCostOnlyThemselves` | Four full rows of events were narrowed or dropped, and `yesterday,3,4` needs `--single-header` | **Weaker, by design:** such files were imported, and are now refused with a message. All four rows are back in the test with that flag, and cost only themselves |

### As strict, or stricter

| Test | Change | Verdict |
| --- | --- | --- |
| `replica` `TestAMergedAwayReplicaStaysWhileItsLeftNeighbourHoldsASplit`, `TestALeaderLearnsOfACommitFromAVoterThatAsksForHistory` | The write is awaited until its commit. The first also asks its guard directly | As strict. Each fails without its guard |
| `replica` `TestAReplicaThatWasMovedAwayStaysUntilANewerOneAnswers` | It checks the log, not what was applied | As strict. It fails if the directory's news deletes the replica |
| `replica`, the test's store | A split removes the parent's record | Stricter: so does the real store |
| `recovery` `TestNoStepFollowsARevivalFromTheSameSurvey` | Removed with its code | As strict: `TestANodeTakesStepsForOneOrderAtATime` fails without the claims. `TestOfTwoOrdersAtOnceOnlyOneRevivesEachRange` passed without them in one try, so it proves little |
| `storage` `TestAHoleThatNoVoterCanFillRefusesOnlyWhatMayBeInIt` | A later cutoff | As strict: it still asserts that the audit is blind and that the read is refused |
| `storage` `TestOnlyAReadThatTheDiskKeepsRefusingIsDamage`, `TestScrubFindsDamageThatNoQueryReads` | A step for each table; one chosen block is damaged | As strict. With the old damage, the store does not open, so the scrub is never reached |
| `sim`, the model and the seeds | Records have the new states, and one more client has verdicts forgotten | Stricter: verdicts must not become rare, and three more safeguards can be removed. Every seed's schedule differs, and no limit does. `remove-safeguards` was not run |
| `node` `TestCrowdJoinsThroughOneNodeAtTheFirstTry` | A TCP dial that timed out is made again | As strict for the seed node, whose code has no part in that dial. Dials that always timed out would show only as the suite's timeout |
| `backup` `TestARetentionThatWouldHideTheBackupIsWithheld` | A clock two hours ahead, for a sleep | As strict. It fails if nothing is withheld |
| `pgwire` `TestWhatASessionKeepsCountsTowardTheBudget`; `acceptance` `TestDeploymentAsDocumented`; `difftest` | The set-up | The same assertions |
| Tests that were expected to fail: of a survivor that missed a split, a last moment's write, a small new table, a hole beside expired readings, an emptied node, a commit in doubt, a small backlog, a long `INSERT`, a large backfill, a contended write, `currval`, `TRUNCATE`, second headers, quoted texts and fine times | Plain, and most with more cases | Stricter. What is left of some of those issues has new tests that are expected to fail |
| `node`'s unjoined folders, `backup`'s `copyCluster`, `sqltest`, `storage`'s filters, `importer` `FuzzSheet` | Calls follow the code | The same |

## The check of the changes since `e7c2245`

A model that wrote none of them read every change to a test up to `6242863`. **One alters an existing test, and none is weaker.** Where a verdict says that a test fails, that was tried on a scratch copy.

| Test | Change | Verdict |
| --- | --- | --- |
| `sim` `TestACoordinatorThatOutsleptItsVerdictClaimsNothing` | The verdict has 40 s to be reached and forgotten, and had 70 | Stricter: that is its first limit again, and the store changed to meet it. It fails if readers wait out a commit's 30 s, if the coordinator claims success, and if it does not report its doubt |
| `importer` `TestOnlyBadClassicQualitiesAreNotSavedAsGood`; `sql`'s `session_order.txt` | More cases, after the old ones | Stricter: no old case or answer changed |

All other changes add tests, or a helper for one. Readers now abort a pending commit at 4 s, and `sim` bounds that from both sides: `TestReadersSoonEndTheCommitOfACoordinatorThatHasDied` fails with no such limit,
and the unchanged `TestReadersDoNotStarveALargeCommitWhoseOtherRangeIsSlow` fails with one of 500 ms.

## Contended rows

| Test | Change | Why |
| --- | --- | --- |
| `sim` `TestACommitThatKeepsMeetingIntentsIsAnsweredInTime`, `TestAWriteThatKeepsFindingItsRowChangedIsAnsweredInTime`; `sql` `TestWritesThatQueueForARowAreAnsweredInTime`; `backend`'s tests of a contest | None in the end | They followed a limit of 1.5 s, and went back to their first form when that was [undone](bugs/a-shorter-contest-refused-plain-use.md) |
| `sim` `TestAWriteStartsNoAttemptThatCouldOnlyBeRefusedLate` | It is still expected to fail. It now really cuts the node off, behind two to five rivals | Stricter: it also fails outright if the write succeeds, or takes over 4.5 s |
| `txn` `TestAFenceNamesItsOwnRangesPart`, `TestAFenceInARangeWithoutRowsNeedsNoOtherRange` | They looked at an encoded command. The second moved to `sim`, where the range is really lost, and the first is its other case | Both outcomes are now seen by a writer |
| `sql` `TestALongScriptHasOnlyOneDeadline` | It was expected to fail. It demanded a refusal within 2 s of a script's arrival, however late the outage was met. After 1.6 s it now counts from the meeting, and demands that slow scripts succeed | **The test changed, and not the store.** [The old demand cannot be met](bugs/short-waits-put-off-a-messages-refusal.md), and is back as `TestALongScriptIsRefusedWithinTwoSecondsOfItsArrival`, expected to fail |
| `acceptance` `TestAcrossCuts/transfers`, `node` `TestMajorityRestartsWithNoOperator` | None | Their first forms held a starved process to wall-clock time, which the documents do not promise. Those demands are made in simulated time, with no excuse: by `sim` `TestContendingTransfersAllCommitInTime`, which is new and has three times the transfers, and by `TestTheOnlyNodeThatIsBackNamesTheMissingMajorityAtItsFirstTry` |

## A click that missed

`console` `TestConsoleInABrowser` timed out in one run of CI, and in one of 40 run side by side. In the latter the SQL box still showed the result before, so the click had not reached its button.
The tables above it grow as the page polls, which is the likely cause. The test now clicks the element, and not its coordinates, and prints the box when it fails. That proved [weaker](#the-check-of-the-changes-since-6242863), and was replaced.

## Outlines and excused doubts

| Test | Change |
| --- | --- |
| `storage` `TestDamageToRowsSparesARangeWhoseRowsLieBetweenThem` | It was expected to fail, and is plain. It also asks that the two other ranges are known to be damaged |
| `storage` `TestDamageToATablesIndexCostsOnlyItsKindOfKeys` | It lists the tables without opening the store for writing. That started a compaction, so a listed table could be gone, as it was in one run. It damages every table still, with the same check |
| `replica`, the stand-in for a history with a hole | It says that it is not complete, since the host now asks |

## Two recoveries at once

`recovery` `TestOfTwoOrdersAtOnceOnlyOneRevivesEachRange` passed without the claims that it guards. It keeps its checks, and now repeats its loss until one order is refused while the other revives.
It also sends a step with no claim.

## The check of the changes since `6242863`

A model that wrote none of them read every change to an existing test up to `a313f64`, which includes the sections from "Contended rows" on.
Where a verdict says that a test fails or passes without something, that was tried on a scratch copy. The other verdicts are by reading.

### Weaker

| Test | What was lost | Now |
| --- | --- | --- |
| `console` `TestConsoleInABrowser` | It passed with a Run button that no user can click, where the old form fails | **Restored:** one script finds the button's place and clicks what is there. That fails with such a button, and passed five times in five without |
| `sql` `TestALongScriptHasOnlyOneDeadline` | Nothing showed that a script can be refused 2.2 s after it arrived, which is still so | **Restored** as `TestALongScriptIsRefusedWithinTwoSecondsOfItsArrival`, expected to fail. The new form stays too. It fails if statements take over no age, and if they take over all waits |
| `importer` `TestARowWithAnEmptyTimeCostsOnlyItself` | It was expected to fail on `,3,4` below `1,2`, and now demands that refusal | **Weaker for that row, by design:** it looks like a header of numbered channels, and the file still needs `--single-header`. Six other files must import, and it fails without the fix |

### As strict, or stricter

| Test | Change | Verdict |
| --- | --- | --- |
| `sim`'s and `backend`'s tests of a contest's limit; `sql` `TestWritesThatQueueForARowAreAnsweredInTime` | None in the end | The same limits, and 30 saved writes again |
| `sim` `TestAWriteStartsNoAttemptThatCouldOnlyBeRefusedLate` | A real outage | Stricter, and still expected to fail |
| `txn`'s two tests of a fence's anchor | Moved to `sim` | Stricter. Both fail if every fence names the first part. The one of a range without rows also fails if only such a range does |
| `sim`, the check of stamps | A write may share the stamp of a commit that did not see it | As strict for every earlier client: only the new fenced commits both read and write. 500 seeds of `TestFences` also pass without the exception |
| `sim`, the model and its clients | Fences. A client that loses a conflict gives up its place | Stricter. `TestSeeds` draws no fences |
| `sim/remove-safeguards` | Three more removals, and two follow the code | Stricter: those five are caught. Inheritance at a split was missed by 400 seeds, and caught by the default 2,000. The others were not run |
| `recovery` `TestOfTwoOrdersAtOnceOnlyOneRevivesEachRange` | It repeats its loss until an order is refused | Stricter: each round is checked. It fails if a claim is always granted, and if a step needs none |
| `storage` `TestDamageToRowsSparesARangeWhoseRowsLieBetweenThem`; `importer` `TestSectionsWhoseTitlesShareNoLabelAreNotMerged` | Plain, with more checks | Stricter. Each fails without its fix |
| `sql`'s two tests of calls under `LIMIT` and `EXISTS` | Their queries moved to `unread.txt`, and other queries are expected to fail | Stricter. The script fails on the code before the fix |
| `sql` `TestAViewOfSumsOverSeveralDevicesIsNarrowedForEachUse` | Its query moved to a plain test, and another is expected to fail | Stricter than at `6242863`. Cases that came with an undone fix went with it. The five of `TestAQueryThatCanDriftIsComputedOnce` still give the right answers |
| `storage` `TestDroppingATableEndsNoReadOfAnotherInItsRange` | Plain, and its read names a table | Stricter. It fails without its fix |
| `storage` `TestDamageToATablesIndexCostsOnlyItsKindOfKeys`; `replica`'s stand-in with a hole; `transport`'s greetings | The set-up, or calls follow the code | The same assertions |
| `importer`'s tests of fine times; `auth`'s of passwords | More cases | Stricter |

## A deaf node in a ring

`gossip` `TestANodeThatHearsFewOthersCountsAsDownUntilItHearsThem` no longer asks that a deaf node of 60 counts as down, since [the rule behind that was unsound](bugs/deaf-minority-got-healthy-nodes-declared-dead.md).
That check is now `TestADeafNodeOfALargeClusterCountsAsDown`, which is expected to fail. The other checks stand.

## The check of the changes since `a313f64`

A model that wrote none of them read every change to an existing test up to `427cec2`. Where a verdict says that a test fails or passes without something, that was tried on a scratch copy.

| Test | Change | Verdict |
| --- | --- | --- |
| `gossip` `TestANodeThatHearsFewOthersCountsAsDownUntilItHearsThem` | A deaf node of 60 need not count as down | **Weaker, since the store is:** that fix was undone. The demand lives on in a test that is expected to fail, which asks one observer where the old one asked all. Clusters of 5 and 12 are checked as before |
| `sim` `TestAFencedCommitHasTimeForItsStepsBetweenDistantNodes` | Added plain, and now expected to fail | **Weaker than when added, since its fix was undone.** It has the same delays, excuses only `53000` and `40003`, and fails if the commit succeeds. It alone guards the undoing: `TestAFencedCommitIsSoonRefusedWithoutAMajority` also passes with the deadline that refused late |
| `importer` `TestSectionsWhoseTitlesDifferOnlyInADateAreSaved` | Six cases were added, and three of them removed again | Stricter than at `a313f64`. **Weaker than at `efe0a59`, by design:** files with `Total,12 kWh`, `Average,NaN` or `Total,-` are now refused, and no test has them |
| `importer` `TestSectionsWhoseTitlesShareNoLabelAreNotMerged` | More cases | Stricter. Its form at `efe0a59` fails on the code before `2813a50` |
| `policy` `TestADrainThatDoesNotFitIsRefused` | One more refusal | Stricter |
| `transport` `TestASilentNodeHidesNoOtherOfItsGroup` | Calls follow the code, and a third group's first node reaches only the asker | Stricter, with the same time limit |

All other changes add tests. Of those, `sim` `TestACommitKeepsItsPlaceAcrossAnotherOfItsRequest` was tried without its fix, and fails.

## Delays that were an outage

| Test | Change | Why |
| --- | --- | --- |
| `sim` `TestAFencedCommitHasTimeForItsStepsBetweenDistantNodes` | Plain again. It reaches the same delays in 20 steps, has two more pairs of delays, and its check also reads the rows | Set at once, the delays cost every range its leader for up to 1 s, and that outage was what failed it: with steady delays it passed without the fix. Each of its three cases now fails without the fix |

## A reader that waits for a commit

| Test | Change | Why |
| --- | --- | --- |
| `sql` `TestReplacedTableIsNeverSeenEmpty` | While the table is closed, the reader runs beside the commit, which goes on once the reader has its snapshot. It must still count 10, with no error | The test held the commit up until the reader had its answer, and [that reader now waits](bugs/a-write-that-a-copy-missed-was-seen.md). It no longer shows that such a read is answered at once |

## The check of the changes since `67c2df8`

A model that wrote none of them read every change to an existing test up to `d4145f7`. The verdicts come from reading: no test was tried without its fix.

| Test | Change | Verdict |
| --- | --- | --- |
| `sim` `TestAFencedCommitHasTimeForItsStepsBetweenDistantNodes` | [As above](#delays-that-were-an-outage) | **Stricter in its demand, easier in its fault.** It excuses no error, where it skipped on two, and has two more cases and a read. But its delays no longer come at once, and no test demands that a commit survives that. It has little margin: run at `213f722` with the seeds 1 to 6, **it fails with the seed 2** (`53000`). The suite uses the seed 1 |
| `sql` `TestReplacedTableIsNeverSeenEmpty` | [As above](#a-reader-that-waits-for-a-commit) | As strict on the answer: a reader with a snapshot of each step must count 10. **Weaker on waiting, since the store is:** that reader used to be answered while the commit stood still. `TestATableIsOpenWhileItsCopyIsPrepared` bounds the wait to two steps |
| `importer` `TestSectionsWhoseTitlesShareNoLabelAreNotMerged` | Two files that must be saved were made easier | Its refusals are unchanged. **Weaker on saving, since the importer is:** `North, 13 Apr 2024` now needs a weekday, and the old file is in a test that is expected to fail. `Total,1` became `Total,1,2`; `TestAPlainTotalIsNoTitle` has its like, without the count of malformed rows |
| `importer` `TestSectionsWhoseTitlesDifferOnlyInADateAreSaved` | Six cases were added, and one removed | Stricter but for that one. **`Total,12,kWh` with no repeated title need no longer be saved**, and no test has that file |
| `importer` `TestANumberBeforeAMonthMayBeADevices`, `TestANameIsNotTakenForADate` | The first is now plain. Both have more cases | Stricter |
| `pgwire` `TestAPortalRaisesNoErrorOfARowThatIsNotFetched`, `sql` `TestALimitStopsTheCallsBelowAWindowAndInAnUpsert` | Plain, with their old cases and more | Stricter |
| `backup` `TestVectorsThatAnEarlierBackupDefinesAsArraysAreRestored` | It demands the original's types and values, where it accepted an array. Its manifest now has the earlier format's number | Stricter |
| `node` `TestALargeRequestNeedsRoomForAllOfIt`, `lineproto` `TestQualities` | A check of the message, and more cases | Stricter |
| `durability` `upgradeWithoutTheHolder`, and `sqltest`'s commit | Each was split in two | The same |
| `sql` `TestInterleavedSessionsMatchASerialModel` | It also accepts `40001` for a statement of a `READ COMMITTED` transaction whose changed table another has replaced | **Weaker, narrowly, since the store now refuses there.** It accepts that for a statement on any table. Answers and commits are judged as before |
| `balance` `TestOnlyRangesThatALeaderVouchesForShowThatANodeIsEmpty` | Its ranges have voters, and it has two more cases | Stricter |
| `balance` `TestOnlyANodeThatAnswersSaysThatItIsEmpty` | Added, and removed with the shortcut that it tested | No loss: a drain no longer takes a node's own word |

All other changes add tests.

**`docs/promises.md` has one change, and it weakens a promise.** A `TRUNCATE` between distant nodes is now refused within 2 s of meeting an outage, and no longer of its arrival. The changelog says so.
`TestAFencedCommitIsRefusedInTimeAtEachStep` still holds near nodes to the 2 s. The page does not mention that queries of a table wait, or get `40001`, while its copy is committed. `docs/sql.md` and the known issues do.

## For 0.5.0

A model that did not write the change read each of these.

| Test | Change | Second reading |
| --- | --- | --- |
| The two tests of a full node's posts | They want 503 in place of 400 | Rightly changed |
| `shoal torture`, a post to a dropped table | It wants a 503 that names the table | As strict |
| `TestCommandsOutliveAPausedNode` | Its observer joins the restore, and one trigger is narrower | As strict |
| A post to a dropped table, during an upgrade | Until that is finalized it also takes the 400 of release 0.4.0, on which `TestUpgradeFromTheLastRelease` had failed | Not quite as strict: until then it takes that 400 from a new node too |
| The census's simulation | Voters in place of bins | As strict. The tests of bins went with them, and none now checks that a repair has many sources |
| `TestSealedHistorySurvivesTheLossOfEveryDiskInTurn` | Live files on all voters, in place of exactly three copies | As strict on loss. Only the simulation still checks that surplus copies go |
| `TestALostMajorityThatMeetsNoRecoveredNodeTakesNoWrites` | It crashes the lost nodes, which could hear of the recovery while isolated | As strict |
| The tests of a long backfill and a large `UPDATE` | No longer expected to fail | As strict |
| `TestClockReads` | A query of `shoal.nodes` reads the clock once | Rightly changed |
| `shoal torture`, after Ctrl-C | It records no more violations, and still fails | As strict |
| The test of a damaged inode | It is plain, and has six files | Stricter |
| The checker's cursors in an outage | They were judged by their last `FETCH` | Weaker, so it was undone. The checker can again take a `DECLARE` for an answer, until it judges each `FETCH` |

## Loosened tests that were restored

| Test | Change |
| --- | --- |
| `TestASuddenHotSpotWaitsForNoCopyAndSparesTheVoters` | It has its first form again, with ten reads at the voters. For that, a range is now hot from a node's second close read, and not its fourth |
| `shoal torture`, a post to a dropped table | It takes a 400 only from a node that runs release 0.4.0 |
| `TestNothingChangesUnlessItsEntryIsStored` | The lone definitions that it had lost are in `TestALoneDefinitionBringsItsEntryWithItsFirstChange` |
| `shoal torture`, a young snapshot | Not restored, since [its bug](bugs/a-young-snapshot-ends-after-reboots.md) is open. It excuses the loss only within 15 s of a start on an old disk |

The first has a cost. These are three runs of each in turn, of `veltra` on 96 nodes of one machine. Its host was short of CPU in the first pair, and a little in the second run before.

| | Before | After |
| --- | --- | --- |
| p99 in the worst 10 s, ms | 64.5, 23.8, 11.0 | 28.5, 15.7, 17.2 |
| The store's cores | 20.2, 18.9, 17.8 | 19.0, 18.4, 18.3 |
| Moves | 18, 3, 3 | 26, 31, 24 |
| Refused requests | 1, 0, 0 | 0, 1, 0 |

The further moves were not traced. It was not run on separate machines.

A model that wrote none of these changes read each of them.

| Test | Verdict |
| --- | --- |
| The hot spot | Restored: it equals its form at `7176eb38`. With the earlier threshold it fails, on 27 reads |
| The post to a dropped table | Restored, by reading. A 400 passes only in an upgrade, from a node that ran the earlier program just before or after the post |
| The lone definitions | Rightly changed, and it has two more statements. It demands one entry, no later than the first change. It does not make storing fail, so it leaves to other tests that a change and its entry are stored together |
| The young snapshot | **Still weaker than its first form,** as the table says. It excuses only the error of a lost snapshot, after a start on an old disk while majorities were not assured. That includes snapshots taken before the start |

`TestACursorSkipsNoRowsAfterAFetchThatWasCutShort` now wants the exact next rows after an [abandoned fetch](bugs/an-abandoned-fetch-ended-its-cursor.md), in place of `55000`.
In `TestRowsAreSavedAsMeantOrNotAtAll`, the [exported mark](bugs/import-kept-a-joined-files-mark.md) now has the quotes that `COPY` writes. A second reader found both as strict: the first now demands exact rows, and the second the same stored value.

## With the fixes to refusals

A model that tested these fixes, and wrote none of them, has read each change, and agrees with the table. None is weaker than in 0.4.0, and the bulk steps' limit is indeed not restored.
It found one change that is not listed: the helper of `router`'s rivalry tests can let a rival's reading be rejected. That is off in the older tests, which are as strict as before.
The new tests of interrupted commits missed [one order](bugs/a-postponement-was-taken-for-an-abort.md), which now has its own.

| Test | Change | Strictness |
| --- | --- | --- |
| `acceptance` `TestAcrossCuts/transfers` | Its first form is back, with no error excused | **Restored.** It passed 20 times in 20, as four copies beside four busy loops on two cores |
| `sim` `TestAdoptions`, `TestBarrings` | A bulk step may be refused after over 2 s only within 1.5 s of a fault's start. That was 2 s | Stricter, but **not restored.** Counting from the arrival failed 2 seeds of 500. One was a bug: the write blamed an outage that had long ended. In the other the outage began 1 s after the arrival, and its evidence takes a second more |
| `sim` `TestRowsOfAnInterruptedCommitCanBeReadWhileTheMetaRangeIsDown`, `TestABulkLoadIsRefusedWithinTwoSecondsOfMeetingAnOutage`; `sql` `TestAShortMessageOfSerialInsertsOutlastsABusySequence` | No longer expected to fail, and each tries many moments in place of one | Stricter |
| The simulation's contexts | Canceling one now ends it, as in a real process | The same |

## The checker's cursors

A model that did not write it read the change by which the checker judges each `FETCH` by its own times. Other reads are judged exactly as before. A `DECLARE` reads no range, so it rightly counts as no answer unless the clock is lost.
A cursor from before an outage may go on, since a client cannot tell which rows were read ahead. **The change is right, but was not as strict as the promises allow.** These gaps are now closed, each with a test of hand-made records:

| It let pass | Now |
| --- | --- |
| Wrong or missing rows from a cursor that later failed | They must be a prefix, and its whole devices join the record as a read |
| A short `FETCH`, which a client takes for the end, followed by more rows or by an error | The rows up to it must be the whole answer |
| Any step on a line other than the one that the fault aimed at, though its range or the clock was lost too | Those are judged alike |

A second reader, who wrote neither change, read this tightening (`8523d2c6`) and ran its tests. **It is stricter, and excuses nothing that failed before.** A cursor on the fault's own line is judged as it was.
Another line counts as lost only if its range lacked a majority in the layouts from both before and after the outage. Three older gaps remain:

- A cursor's error never counts as `bystander` or `unavailable`, so a needless refusal of a `FETCH` on a sound line passes.
- The order of a listing's devices and sensors is assumed, and not checked. Only each sensor's values must count up.
- In the device where a cursor failed, a sensor that ends early passes. The rows of a failed cursor over the table of `pages` are not judged.

## MQTT's repeats and filters, and stray lines

A model that tested those fixes checked these.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestABacklogIsSavedWholeWhileMessagesKeepComing` | It drives `backlog.drain`, and no queue. Its two brokers keep their 5,000 messages and 20 s, and there are four more | As strict. Only the new brokers that withhold messages get longer |
| `TestAnEqualMessageUnderAReusedIDIsNoRepeat` | Each acknowledgement is now confirmed by a round trip | Weaker, and rightly changed with its behaviour. Without that trip, no client can tell the message from a resent one. `TestAMessageWithNoTimeIsStoredOnceIfItsIDIsReusedAndItsAcknowledgementLost` checks that it is then kept as rejected |
| `TestAFilterIsKeptUntilItsQueueBehindADeferredMessageIsSaved` | It was expected to fail, and must now pass. Its new filter overlaps the old, since only then does a start wait | Stricter |
| The tests of a followed retained message and of a reused id | They were expected to fail, and must now pass | Stricter |
| `TestAMessageIsSavedBehindAnyAmountOfDeferredLines` | Its lines lack a right, and not a table | Rightly changed. It still shows the stall |
| The MQTT rig, `TestAGatewayKeepsWhatAnAdminCanStillLetIn` | Nodes wait an hour for a table | As strict, and free of the wall clock |
| `TestLinesThatShareAFormDecodeAsTheyDoAlone` | It compares the missing tables too | Stricter |

The second has a cost. In one run for each broker, about 1,470 equal messages with no timestamp came in 45 s, and the connection broke about every 2 s.
Mosquitto's were all saved. With RabbitMQ 25, with NATS 72 and with Aedes 77 were only in `rejected_readings`, as `repeat`.

## Memory of one session, and strays

`TestBudgetRefusesAndRecovers` gives each of its three queries a session of its own, since a session is no longer told to wait for its own memory. Its sizes and codes are the same.
`TestStraysAreNoReadingsOfTheTableThatKeepsThem` no longer demands that strays outlast a retention that is shortened afterwards, and demands a true `received_at`.

A model that wrote none of them read those two changes, and the others below.

| Test | Verdict |
| --- | --- |
| `TestBudgetRefusesAndRecovers` | As strict. Three queries still share one budget and are refused, and two then fit |
| `TestStraysAreNoReadingsOfTheTableThatKeepsThem` | Weaker, and rightly changed with its behaviour: strays expire, as the manual says. Only a unit test shows that a short retention keeps none. Its check of `received_at` had no lower bound, and now has one |
| `TestANodeWithNoRoomLeavesNewSensorsWithTheirSender` | Stricter. The old counts are checked with timestamps and a 503. Without them nothing may be refused, and two kept rows are read back |
| `TestLinesThatHaveWaitedInVainForTheirTableAreKeptAsRejected` | As strict. One reason is now `stray, bad`, and the comparison is still exact |
| `TestARollupIsRefusedUntilWhicheverNodeLeadsItsRangeHasMendedIt`, in place of `TestARollupRefusesQueriesWhileItIsBeingMended` | Stricter on the refusal: it uses real nodes, fails at any answer, and checks the counts after the leader's crash. It fails with the check left out. The old test also showed that a mending lapses. That is now up to its leader, and the new test does not cover it |
| The tests and the simulation, with the fixes to two histories and to leases | As strict. They gained a wall clock and one argument, and no limit, seed or workload changed |

## With the erasing of deleted values

A model that did not write these changes has read them.

| Test | Change | Strictness |
| --- | --- | --- |
| `storage` `TestADeletedTextLeavesTheDictionaryOfOtherReadings` | No longer expected to fail, and it also checks the texts that stay | Stricter |
| `storage`'s random histories of texts | They also redact, with a write before each command | Stricter. The added writes draw random numbers, so each seed has another history than before |
| `storage`'s searches of files for deleted values | They run the whole periodic pass, in place of the compaction that it replaced | The same |
| The tests of merges in `storage` | They pass no limit of room | The same |
| The pinned formats of `command` and `segments` | They gain the two commands and the message on abandoned files | The same |
| `node` `TestSealedHistorySurvivesTheLossOfEveryDiskInTurn` | A file must have exactly three copies, unless ranges share it | Stricter |
| `node`'s tests of damaged inodes, and of a zone that returns | A damaged file cannot be renamed either, and the zone also returns to a new leader | Stricter |
| The harness that cuts the power | Its sweep also redacts | Its checks are the same, and its workload is wider. No run is required to redact anything |

## After commits stopped settling themselves

`router/txn` is as it was before that attempt, and `TestRowsOfAnInterruptedCommitCanBeReadWhileTheMetaRangeIsDown` is expected to fail again. A commit that was only put off must now succeed.
A second reader found the simulation's tests of commits no weaker than before the attempt.

## Known issues of two histories that became plain tests

`TestALostHistoryThatHasItsOwnMajorityStops` now shows the directory to the replicas by the rule that a node uses, and demands that all three lost replicas stop with their write, and that the others go on.
The simulation's nodes follow the same rule. `TestNoTableOfALostHistoryCountsAsDroppedBeforeAnUpgradeIsFinalized` moved to `node`, and asks the sweep in place of the catalog.
`TestAFileThatIsPutBackOutlastsTheVotersUnnoticedDamage` demands that the history can be read once the extra file has gone.

A model that did not write these changes has read them, and found all three at least as strict as the expected failures were.
The first was kinder than a node in one way: it showed the directory to followers too. It now shows it only to leaders and to replicas with none, and still passes. Its steps moved into helpers, with the same demands.
The second checks the sweep's decision, but neither `HasOneHistory` nor the deletion. The third now waits for a read that succeeds, which none can once the only sound copy is gone.
The simulation's rule for `Observe` only adds calls, and no check, limit or seed changed. It too includes followers, and runs each second, so it tries more stale descriptions than a node meets, but says nothing of how soon a node looks.

## A subscriber that ends before it has subscribed

`TestNothingIsAcknowledgedThatNoTableTakes` failed once on a crowded machine. The broker's queued message ended the subscriber, with the very error that the test wants, before it had logged `subscribed`.
The test now allows that order, and demands the same error, refused line and later reading. A second reader found it as strict: the only error that `start` can give is the one that `stop` gives, which is checked.

## Three known issues of posts, filters and reads became plain tests

| Test | Change |
| --- | --- |
| `TestAFilterIsKeptHoweverLongItsBrokerWithholdsItsQueue` | Its broker now resends after five minutes. The filter must be kept until then, and given up afterwards. `TestABacklogIsSavedWholeWhileMessagesKeepComing` starts with that time known, and keeps its limits |
| `TestAPostWithNoTimestampsIsNotDoubledByFullMemory` | Its model of a full leader takes the strays' device, as the real one does in `node`'s test. The old model stays, for `TestALineThatNoDeviceCanKeepStaysWithItsSender` |
| `TestAReadThatMeetsTwoOutagesIsRefusedInTimeIfTheFirstEnds` | It has 48 cases, which include the old one, and demands `58000` |

A second reader found each as strict as before, or stricter. `TestAPostWithNoTimestampsIsNotDoubledByFullMemory` gets 503 and fails with `ingest` as it was before its fix.
`TestAMessageThatComesByAnOldAndANewFilterIsStoredOnce` changed only in how it names the former filter.

## The last two loosened tests

These rows replace the earlier ones that say "not restored". Nobody else has read the two changes, which only remove excuses.

| Test | Change | Runs |
| --- | --- | --- |
| `shoal torture`, a young snapshot | **Restored.** Every `72000` within 30 s is a violation, whose text names the known issue. That issue needs two voters of a range to forget their marks, and no fault of a local run does that to two at once. So nothing was left to excuse | `old-disk`, `old-volume`, `empty-disk`, `kill-all`, `random` and `repair` passed. A run of the whole package before the change had never used the excuse |
| `sim` `TestAdoptions`, `TestBarrings` | **Restored.** `callInBulk` is gone, so each `58000` is timed from its request's arrival | Both passed seeds 1 to 300, of which they usually run 25. `TestAdoptions` also passed the 500 from 5002000, among them the one for which it had been loosened |

The system was not changed for either, so a longer search may still fail them:

- By its code, a range can also lose a snapshot if one voter has just started on an old disk, and the old leader is then out of reach. That is wider than the known issue, and torture would report it. It was not seen.
- The simulation's rule is stricter than the promise, which times a bulk load from when it meets an outage. A step that has waited 3 s for slow disks gets its `58000` 1.7 s into a later outage.
  `TestARestoreThatWaitsForSlowDisksIsRefusedWithinTwoSecondsOfALaterOutage` holds that case to the promise. The excuse had started the time again at every fault, even a harmless one.

## Tests that have gone since 0.4.0

A model that wrote neither them nor their successors compared all eight. Seven went with the bins, since history now lies on its range's voters.
Each test that is marked as new was seen to fail with the rule that it guards broken on purpose.

| Gone | Successor | Verdict |
| --- | --- | --- |
| `TestCensusesDeleteNothingThatIsNeededAndEndWithEveryFileInItsBin` | `...OnItsVoters` | As strict: the same seeds, steps and odds, and each disk must end with exactly its files |
| `TestANodeWithNoRoomAnswersEveryPostForGood` | `TestANodeWithNoRoomLeavesNewSensorsWithTheirSender` | Rightly changed from 400 to 503. It has every old count, and more cases |
| `TestBinsSpanZonesShareFewSetsAndSpreadARepair` | `TestARepairSpreadsOverAllSourcesThatAreUp`, and the balancer's simulations of zones, peers and a loss | Covered |
| `TestAFileIsPlacedOnThreeMachinesWhileThreeWork` | New: `TestAFileWithNoVotersIsPlacedOnThreeMachinesInThreeZonesWhileThoseWork` | The rule still places files that only backups need, and had no test of its own |
| `TestFullDisksTakeAFileOnlyIfTooFewOthersCan` | New, under that name | The rule had moved to `takers`, and had no test of its own |
| `TestRepairNeverFillsADiskAndItsBinGoesElsewhere` | New: `TestRepairNeverFillsADisk`. `TestRepairGoesOnlyWhereThereIsRoom` has the second half | It also counts the room that earlier orders take |
| `TestALostNodesHistoryIsSharedOutByItsSize` | New in `policy`, under that name | The same sizes and even shares, but **only with the largest first.** Bins were shared out together, and each range is repaired by itself |
| `TestOldHistorySpreadsOverNewDisksByTheirSizeAndThenRests` | New: `TestOldHistorySpreadsOverNewDisksAndThenRests` and `TestHistoryLeavesSmallDisksForLargerOnesThatAlreadyHoldMore` | Spreading, zones and rest are guarded again. **Shares in proportion to the disks went with the bins.** Nodes now get even shares, until a disk is 65% full and takes no more, or 80% and gives some away |

The same model read two more changes.

| Test | Verdict |
| --- | --- |
| `TestFreeingWaitsForOneOfOverThreeNodesUntilAnUpgradeIsFinalized` (`3b6a86a6`) | As strict for four nodes. For three it demands the opposite of before, rightly with [its behaviour](bugs/one-dead-node-in-an-upgrade-stopped-freeing.md). It checks only whom freeing waits for, and not that it is safe for three to go on |
| `TestReservedAddressesComeOffALimitOnAddressSpace` (`fbc4e1eb`) | As strict. It is still exact, and its figure fell by three quarters of the 64 MiB that is now set aside. Neither test of that change covers the bound on the C library's arenas |

## The names of strays

Five tests of posts, one of MQTT and one of restores expect [the reason before a stray's name](bugs/a-stray-merged-with-a-sensor-of-its-name.md). Their comparisons are still exact.
`TestALineThatNoDeviceCanKeepStaysWithItsSender` now has a leader that refuses the strays' device even after a deletion there, and demands the same.

## One row with a date and a time

Three files of `TestNoTimeIsLeftOutForACoarserOrAnotherOne` and `TestATimeOfLoadingDoesNotReplaceTheDate` had one row with a `ts` and its date, and demanded [a guess that can be wrong](bugs/import-took-a-load-time-of-the-same-day.md).
Each has gained a second row on that date, and demands the same result. `TestDailyRowsWithADateAndATimeNeedAFlag` demands the refusal of the former shape.

## Damaged headers of Parquet's pages

A model that did not write it read the change to `TestADamagedHeaderOfAPageChangesNoValue` (`d891ce99`). It is stricter: any misreading fails it, in two versions of pages and two codecs, and it fails without its fix.
One of its two columns of floats gained nulls, which the test of damaged dictionaries shares. Both tests also pass with the former rows.
## Modifiers of results

`TestParameterAndResultTypes` prints each column of a result whole. Its expected texts gained a `0` when columns got [a modifier](bugs/results-had-no-lengths.md), so it also checks that these have none. No second model has read that change.

## The rule of suspects, lives, the migration and the read path

A tester who wrote none of these read their changed tests against `9f7c1dcd`. For the router, the scheduler and the simulation, each test function's numbers and comparisons were also compared by a script.

| Test | Change | Verdict |
| --- | --- | --- |
| `replica` `TestRandomFaults`, `TestSeedsThatFoundBugs` | The harness moved to version 7, which no list counted as a change of these. Nothing random ran the second round and the rejoin of version 6, which every upgrade uses | Weaker, and restored: both versions, same seeds. Nothing failed |
| `replica` `TestAReplicaKeepsTheLastWriteOfARangeThatWentOnWithoutIt` | At version 7 the holder got 176 ms to log the commit, where it had 64 | Cut to the 112 ms of its siblings. It fails at 80 ms, so the manual's 64 ms became 0.1 s |
| The other tests of a holder with a lost history | They need a false vouch, and at version 7 those 112 ms | Weaker on purpose, and only after a false vouch. Version 6 is as before |
| `replica` `TestAYoungSnapshotOutlasts…` | A pause of 2 s now ends the snapshot, and one of 0.9 s does not | Weaker on purpose: it is the price of the snapshot that changed, and is in the promises |
| `replica` `TestWritesGetThroughBesideReaders…`, `TestAFloodOfWrites…` | The added run at version 7 allows a wait of 0.4 ms | Version 6 is as before. A wait for the disk would take at least 5 ms |
| The rest of `replica`'s tests | Run once at version 6 too | All pass but nine: four need lives, three write where version 6 gives no answer, and two restart a bare majority without shared memory |
| Tests in which a rebooted bare majority served, in `clock`, `replica`, `sim`, `node` and `recovery` | They vouch, or kill where they cut the power | The requirement is withdrawn, and their assertions are the same. `node`'s `Kill` keeps unsynced writes, but `waits_test.go` cuts the power in the same story |
| `leaps_test.go`, `meta/leader_test.go`, `node/rivals_test.go` | Deleted | Their mechanism is gone. Their faults are in `one_history_test.go` and `histories_test.go`, which demand no second history |
| Tests that were expected to fail | Six now pass, and three check what an assumption of the promises leaves. Those of version 5 are deleted | Stricter |
| `sim` `TestSeeds`, `durability`, `clock` `TestReadsNeverGoBack` | They add unseen rollbacks, and a heal has no 10 s excused. The simulated operator vouches only beside a lost disk | Stricter. `durability` runs only version 7, and a fifth of `sim`'s seeds start at 6 |
| `sim` `TestStarvedNodesAreNotTakenForAMissingMajority` | Six seeds in place of one, of which one must give `53000` | Stricter on `58000`, which it is about |
| Tests of version 5 and of peers of 0.4.0 | Deleted, or only their half for version 6 is left | No client is served below version 6. The old commands are still applied in tests |
| Tests of holes | Moved to `migrate`. A holed replica refuses all its old blocks | The mechanism moved, and refuses more |
| `TestAMigrationThatIsKilled…` | It kills from the start on, and not after `ready` | Stricter: `ready` now comes after the migration |
| `segments` `TestCopiesAreVerified…`, `meta` `TestEachLogIsBoundedByItself` | One node's copies in a third of the time; a flood over two days | The same |
| The router's, `admission`'s and `cpu`'s | Moved and renamed | The same. No limit or count changed |

## Deadlines, inputs, functions and defaults

A model that wrote none of these changes read them.

| Test | Verdict |
| --- | --- |
| `TestABackfillIsRefusedWhereOnlyMemoryHasItsReadings` | Weaker, and restored. It no longer showed that a `DELETE` ends the refusal, and now tries both remedies |
| `TestHistoryThatAnEarlierReleaseGaveUpLeavesMemory` | Stricter. It was skipped |
| `storage`'s random tests | As strict. The function that they called is gone, and the model still checks every reading |
| `TestSuccessMeansKept`, `TestARowWithTooManyCellsIsRefusedEvenIfTheLastIsEmpty`, and two of MQTT's on doubtful readings | As strict. Each had demanded a bug, and the comparisons are still exact |
| The cookbook's shifts, the console's filters, and the tests that named `GRANT SELECT`, another database or several buckets | As strict. What they no longer try has a test of its own |
| The differential test, with `C.UTF-8` and a wider alphabet of patterns | As strict for today's functions. The old letters, which roll-ups still use, are compared with PostgreSQL only by the queries with `COLLATE "C"` |
| The backup's property test | Stricter. Its histories are others of the same generator and count |

That model changed one test itself, and no second has read that. Two cases of `TestALongerRetentionBringsBackNothingThatWasDeleted` demanded that `value >= (SELECT max(value) ...)` takes a hidden 40 beside a hidden 50.
They now demand that [it stays](bugs/a-delete-took-hidden-readings-that-had-partners.md), and five cases are new.

## The tiers, the harness, the summaries and the last changes

A model that wrote none of these changes read them against `9f7c1dcd`. It tightened the first two, and nobody else has read that.

| Test | Verdict |
| --- | --- |
| `recovery` `TestACopyThatMissedASplitBringsBackThePiecesThatAreGone` | Weaker than it had to be, and mostly restored. It vouched after every power cut, which would hide a needless wait. It now vouches only if the meta range or the keepers still list a lost node. All 150 runs passed: it vouched in 17 of 60 on one thread, and in none of the other 90. **That wait is real:** a reboot just after `shoal recover` can wait for nodes that were named as lost |
| `sim` `TestStarvedNodesAreNotTakenForAMissingMajority` | Stricter on `58000`. The first seed must give a `53000` again with starved voters, and with all nodes starved. **With starved hubs it is not restored:** that seed now gives no error at all, and four of the next five give `53000` |
| `node` `TestANodeWithNoRoomLeavesNewSensorsWithTheirSender` | As strict, with the same counts. Its former line gives 2 rejected and 3 refused in place of 1 and 4. That fits the new conflict of a bad status with a good value, which has its own test |
| `node` `TestALongerRetentionBringsBackNothingThatWasDeleted` | Rightly changed with its behaviour, and still exact. The 40 matches only while the 50 is hidden, and the manual says that such a row stays. The test is new since 0.5.0 |
| The short tier and the race detector | No seed, count or limit of the full run changed. Each of the three helpers does nothing without `-short` or `-race`, and `.ci/run` runs everything without them first |
| `gossip` `TestEveryFieldOfALoadTravels`, `sql` `TestALongScriptsStatements…`, `upkeep`'s runner | As strict |
| The later vouches and kills in `node`, `recovery` and `shm`'s root in `/dev/shm` | The assertions are the same, or more |
| The checker's tests, and those of `segments`, expiry and leases that moved | All the names remain. A script compared each one's numbers and comparisons. Only three of the checker's and one of `segments` differ, which fits the listed changes |
| `scripts/check-promises` | Each earlier run has its nodes, duration, rate, faults and loads. Two runs are new |
| `TestPostgres` | The same duration, rate and seed, and its stand-in's `/ready` is now honest. **CI only compiles it** |
| Tests of segments, trends and restores, with format 2 | As strict or stricter. `TestTrendsComeBack` and `durability` draw other numbers from the same seeds. Format 1 is now written only in a share of the random tests |

Of the 2,226 names of tests in 0.5.0, 78 are gone. Each was renamed, or went with a mechanism and is covered above, by name or by file. The script found the same numbers and comparisons in all that only took the new words for read replicas, queues, caps, costly work and merge locks.

## A lost snapshot among reboots, and the two tightened tests

A model that wrote none of these changes read `45e26517` and `afe86b63` against `9f7c1dcd`. It ran only `TestOnlyTwoRebootsAtASnapshotsMomentExcuseItsEnd`, which passed, and did not repeat the failure in CI.

| Test | Verdict |
| --- | --- |
| `shoal torture`'s `judgeSnapshot`, in `reboots` | The old judge was wrong here. Node 2 lost power 0.25 s after node 1 had started from a reboot, and a snapshot of 97 ms got `72000`. The second promise and the known issues allow that, and did at `9f7c1dcd`. The new one excuses only a snapshot that began within 2 s of the reboots of two different machines, each counted until service is back. That follows the promise, with two allowances: **it does not check that a leader was lost**, and 2 s is its own reading of "about that moment", which covers much of a quick round of reboots. Answers are judged as before. The product still loses such a snapshot |
| The same, in every other scenario | Unchanged. Only `powerOff` records a reboot, and only `reboots`, which is new, calls it. The `mix` harness has its own judge, which this did not touch |
| `recovery` `TestACopyThatMissedASplitBringsBackThePiecesThatAreGone` | Rightly tightened. It vouches only if node 1, just before its power cut, still sees a lost node in the meta range or among the keepers. **Still weaker than at `9f7c1dcd`**, which never vouched, and a stale view can excuse a needless wait |
| `sim` `TestStarvedNodesAreNotTakenForAMissingMajority` | Rightly tightened. With starved voters or all nodes, the first seed must give a `53000`, as at `9f7c1dcd`. The counts add up, so that binds no later seed. **With starved hubs it is still weaker:** one seed of six is enough. `58000` is forbidden in all six |

## Servers, admission, feeds and the tempo

A model that wrote none of these changes read them against `23ab5073`.

| Test | Verdict |
| --- | --- |
| `admission`'s tests of the line and of the write queue | Not the same limits, but each follows the new rule. The line may now wait 2 s under overload, and has new cases in which nothing may be refused |
| `segment` `TestAReadTakesOnlyWhatItNeeds` | Looser in two cases and tighter in two. It is no fault test |
| `sim` `TestASplitCostsAServerThatIsLoading…` | It had become weaker, since 9 of its 11 splits came after the load. Restored in `85bc255f` |
| `sim` `TestServersKeepTheirShares…` | It proves nothing in a run where no node without voters is a server |
| `durability`, with the tempo | As strict. Half of its runs still tick every replica |
| The feeds' checks in `durability` and the mix | New, and too kind: they accepted a position's end without proof that a majority had rebooted |
| `TestSuccessMeansKept` | Two rows had expected the bug |
| `cli`'s paused proxy | Rightly changed. It could close a connection for an answer from before its pause |
| The sweeps of an idle line | Right by its stated reason, and it still expects no bytes |
| `TestDeploymentAsDocumented` | Rightly looser, since `shoal found` can now be repeated. `TestFoundingAgainChangesNothing` has both exact outcomes |
| The restored test of splits | Read by another model: the same assertion and limits, with 25 splits for 11 |
| `BenchmarkAlarms` | Its view had been changed after a failure, and is back. The judge was wrong, and now excuses only a row that replaces one with another count in the same commit |
| The mix's judge of feeds, again | Stricter: only the one error, and only for a position from before reboots that could put it in doubt |
| `node`'s `startWithHubs` | Right, and as strict. `TestQuietNodesWorkThroughHubs` had found two servers and panicked when it took the last three. The wait now also demands three, the fewest that a zone has. It still crashes three, with the same assertions. That a server was just being replaced is inferred, not shown |
| `TestARefusedLineIsKeptAndCounted` | Right, and unchanged in the ordinary run. Under the race detector its read of megabytes got `53000` after 1.9 s, and no race was reported. **That run now skips all of it**, and covers refused lines only through smaller tests such as `TestPostsToASecondBucketWaitForAnAdmin` |

## Steady tests, the servers' tree and tight cores

Two models that wrote none of these changes read them against `e40e609f`.

| Test | Verdict |
| --- | --- |
| The harness's expiring readings | As strict. The old retry could never succeed |
| `eachRemoval` under synctest; fixed ports | The same statements and assertions |
| Four cores for each package | The same assertions, with fewer interleavings |
| Real nodes' files in memory, in CI | **Weaker in search.** No assertion changed, but syncs are free, so a kill seldom falls between an append and its sync. Injected slow disks, `scripts/check-promises` and runs outside CI still have that |
| The differential test's `askAll` | Answers are compared as before. It may now ask five refused queries again, or one in a thousand |
| `TestRelaysBoundTheClocksLoadAndFormNoCycle` | Stricter on hops, and looser on askers, as the new design is |
| The simulation's tempos; `TestRandomHistoriesWithTotals` | Wider, and the same seeds play other histories |
| Roll-ups' differential test | Wider. Its new workload was changed after one answer differed from PostgreSQL's. The old workload was then run again, and the cause is rounding: PostgreSQL sums two equal integrals to 12600.000001 and 12600.000000999999, so its `UNION` keeps a row more |
| `TestCheapWorkDoesNotWaitForCostly` | **Looser.** Nothing guards the first 6 s of a lone user's costly backlog |

## The 108 names of 0.5.0 that are gone

A model that wrote none of the changes read each test at `9f7c1dcd` beside its successor. Of `leaps_test.go` it read only the names and comments. Names are shortened, and quoted words are the round's requirements.

| Tests | Commit | What became of them |
| --- | --- | --- |
| 28 of followers, frozen ranges, remnants, outlines, gates, rations and dear work | `996a910a`, `5c9653ba`, `689dce9d`, `7a48a16f`, `280d30ca` | Renamed, with the same numbers and comparisons. The cap's test now says that its machine is contended |
| `CheapWorkDoesNotWaitForDear` | `280d30ca` | Renamed, and **looser** since, as above |
| `OnlyBacklogsGiveWay`, `TransfersRestOnly` | `5e0a6744`: background work shares "one allowance" | `BacklogsAndFloodsGiveWay` and `BackgroundWorkTakesWhatQueriesLeave` bound the new shares as tightly |
| `OnlyWhatALongLineCannotServe` | `8a76e44e`, `3e99eadd`: "one `Admit`, in place of today's eight mechanisms" | `PastItsPeak` and `ANodeThatCanCatchUp` have its burst, its flood and its modest user, under the new rule |
| `CachedTableServesOnlyItsStamps`, `TableThatAChangeOvertook`, `DerivedValues`, `OnlyTheRowsOfSensorsAreWarmed` | `773a4d46`: "let the applier patch a join's side" | `AChangeMattersOnlyToItsColumns` and three near namesakes, as strict for ledgers |
| `TablesShareOnlyTheirConstantColumns` | The same | Its mechanism is gone |
| 15 of hubs | `0f8df8a3`: "replace hubs and standing copies with one role" | Replaced, as strict for the new design. Small clusters, busy nodes and small zones have namesakes. The two of a zone's loss are in `AZonesLoss`, the two of own work in `OwnStatements`, and sizes in `ServersWithoutCopiesFollowTheLoad`. Holders and trees are in `NodesSpreadEvenly` and `NoVoterOrServerFeeds`, a kept share in `OnlyADeadOrUnfitServer`, and room in `SpareSmallMachines`. A returning zone is in `SharesFollowTheData`, turning to the keepers in `RelaysBound`, and idle copies in `ACopyThatNobodyReads` |
| `HubsKeepCopiesOfRangesThatNobodyHasRead` | The same | `ServersKeepTheirShares`, **weaker** as above |
| `SomeNodesLeaveAHubWhoseMachineIsBusy` | The same | Its mechanism is gone. Only a slow machine loses its nodes |
| `HubsShareTheNodes…Evenly`, `HubsLeaveTheEarliestMachines`, `RelaysStayBounded` | The same | **Their behaviour had lost its guard, and is restored** in `without_copies_test.go`. The second now demands the order of machines, since there are more relays and its bound of node 60 fails. The third has a third down at most, not nine tenths |
| `OneLossMovesFewNodes` | The same | Restored only for the loss of a quiet node. **The product is worse:** without copies, a server's death sends 141 of its zone's 200 nodes to a server that was not among their first two, where the test allowed 60. Seats go by rank, so all later ones shift. Not fixed |
| `FeedersFollowForTheirChildren…` | The same | Its splits are in `ASplitCostsAServer`. That commit also flattened the simulation's tree of copies, and trees came back without it. **Restored** as `ReadersBarelyNoticeTheLossOfAServerThatFeedsOthers`, with the former 100 ms |
| Five of holes and doubts in `storage` and `durability` | `a0857284`: "one migration, which runs before clients are served" | `HolesAreFilled`, `OnlyAnOperatorGivesUp`, `NoAnswerLacksABlock` and `AHoleThatNoVoterCanFillLasts`. Stricter: no timeout ends a doubt, and a silent holder is never replaced |
| Four of `replica/holes_test.go` | The same: delete "0.3.0's history in appends, views and consensus" | Their mechanism is gone |
| Nine of `leaps_test.go`, two of `meta`'s leaps, `ALeaderLooksForRivals`, `AHealIsExcused` | `e3e77f60`: "delete the code for two histories" | Their mechanisms are gone. `ARollbackLosesNoSplit`, `…NoMerge`, `…NoPieceThatHasMoved` and `ARollbackMakesNoSecondMajority` play the faults at both versions |
| Three of `histories_test.go` | The same | `ARollbackGivesNoTwoNodesOrTablesOneID`, which is stricter, and two after a false vouch. **No test chooses between two catalogs any more,** only between two histories of rows |
| `AWriteThatIsNotSecure`, `AReplicaKeepsAWriteOfItsLastMoment` | The same | The same assertions as `BeforeFinalizing…`. The second needs a vouch |
| `ARestartWaitsOnlyWhile`, `ARestartedKeeperWaits` | `e3e77f60`, `9fcf32fd`: "that requirement is withdrawn" | `AfterAPowerCutARangeServes`, `AnyFourOfFive` and `ARolledBackKeeperWaits` demand a wait without limit |
| `NoTableOfALostHistory…BeforeAnUpgradeIsFinalized` | `e3e77f60` | Its mechanism is gone, and **so is what it protected.** A catalog of version 5 did not record the ids that it skipped. If such a cluster is upgraded before one of its two histories is chosen, the lost one's tables are freed. That was read, and not run |
| `AYoungSnapshotOutlastsAPausedVoter` | `dbfaf9e0` | **Weaker on purpose,** as above |
| Three that were expected to fail: a lost majority, a copy's bucket, two MQTT copies | `d139ab7e`: state the five assumptions once | Plain tests of what the assumptions leave. Stricter, as they were skipped |
| Eleven of version 5 and of nodes of 0.4.0 | `7803d3dd`: "delete the 31 checks of version 6, the code that serves 0.4.0's nodes and old clients" | Their mechanisms are gone, and `NoClientIsServedBelowVersion6` guards that |
| `FreeingWaits`, `NoTagMapIsImported`, `NoColumnIsAdded`, `ADeletionPassesOver` | The same | Their halves for version 6 and for old logs remain, as strict |

Three of the four tests in `without_copies_test.go` were shown to fail with their rule taken out. The text that each of `remove-safeguards`' cases looks for is still there.
`TestAwaitGetsWhatIsReleased` went afterwards with `Reservation.Await`, which nothing else called. `TestWhatCanNeverFitIsPastALimit` now asks `Resize`, and expects the same.

## The last flaky tests, and Kafka's times

A model that wrote none of these changes read them against `a8289c91`. It ran none of them.

| Test | Verdict |
| --- | --- |
| `TestARestoreWaitsForAClusterThatIsRestarting` | As strict. A cancellation after a second replaces a deadline |
| Kafka's tests of equal records | Rightly changed: one had demanded the bug. Comparisons are still exact. The remaining conflict is between partitions, and no longer also within one |
| Kafka's refused lines, `httpapi`'s audit tests, the events of retention | As strict. They wait for what is saved in the background, and then want the same text or count |
| `sql`'s tests of locks, contended rows, feeds and schedules, on a fake clock | The same bodies, seeds and assertions. A writer that backs off now waits until all others do, so there are fewer interleavings. The test of a sequence's wait is stricter |
| `replica`'s `liveCluster.change` | As strict in its test. A change in doubt that is then invalid counts as made, and the next change or the last check fails if it was not |
| Three tests of a spoiled bucket | As strict. They empty the caches first |
| `TestABucketThatStalls…` | **Weaker on a crowded machine.** It asks again after `53000` if its process lost 50 ms meanwhile, which is usual there. `58000` must still come, but need not be the first answer |
| `router`'s `expect` and its races of deletions | Weaker in the same way at first, and restored for the plain run in `76ab91e8`. **Under the race detector** a statement that runs out of time is still sent twice more. The two clusters take turns, and answers are judged as before |
| `TestClientsThatWerePassedToAHub…` | **Weaker.** One of up to half the quiet nodes must pass both connections on, where the first had to. Every answer is checked |
| `startWithHubs`, `TestServersKeepTheirShares…` | Stricter. They wait for the cluster's table |
| `TestTimeoutsComeFrom…`, `TestADrainedNode…`, `TestFullDisksDoNotKeep…` | The same assertions. A statement that sets the scene is repeated |
| `TestAMigrationThatIsKilled…`, `snapshotVolume` | As strict. They wait for closed ports and for stopped threads |
| `TestALostFileLeavesNodesReady…`, `TestSealedHistorySurvives…` | The same faults and assertions, **with gentler timing.** The next machine goes only once the rebooted ones are ready, since they may rightly wait for it before that |
| `.ci/test-race` | The same tests, with fewer packages at once |
| `TestDashboardsMatchPostgres` | The same comparisons, at one fixed time in place of the present |
| The harness's load `mqtt` | As strict. Its text has a key that names no device, and the judge is unchanged |
| A scratch run against Kafka's mock | As strict. The mock never expired a member that was killed as it joined, and only that changed |

The reader also read three fixes, and found no fault in them: readiness within a promotion, a recovery's wait for the clock, and corrections that the cache cannot keep. The second has no test of its own, only the one that failed now and then.

## The sixteen loosened tests of 0.6.0

A model that tested 0.6.0 listed them as K860 to K875. These rows replace the earlier ones on the same tests. *Read* means that a model which did not make the change has read it.

| Id | Test | State | Read |
| --- | --- | --- | --- |
| K860 | Real node processes in CI | **Restored.** Their files stay in memory, and each sync takes 1 ms, by a faults file. Torture's effects add to that | No |
| K861 | Torture's `judgeSnapshot` | **Stricter.** One of the two rebooted machines must have led a range, by a listing under 250 ms old. With no such listing it counts as having led. The error names no range, so it may have led another than the one that lost the snapshot | No |
| K862 | `TestAYoungSnapshotOutlastsAPausedVoterAndALostLeader` | **Back, and expected to fail,** with its scene of 0.5.0. A voter cannot tell a pause of 2 s from a machine that was restored with its memory, and trusting its marks changed answers | No |
| K863 | `TestALostFileLeavesNodesReady…`, `TestSealedHistorySurvives…` | **Two variants are new,** in `hasty_test.go`. The next machine goes as soon as the last has started, which is sooner than in the old timing. Reads must be whole or refused, and whole once it is back. They have three nodes and one device | No |
| K864 | `TestACopyThatMissedASplit…` | **Restored** with [its bug's fix](bugs/reboots-waited-for-a-removed-node.md). It never vouches | Yes |
| K865 | `TestABucketThatStalls…` | **Replaced on a fake clock.** `segment`'s `TestAWaitForABucketCountsAsLongWorkWhileItLasts` and `sim`'s `TestTheFirstAnswerToAReadOfAStalledBucketNamesTheBucket` allow no second try, through voters, hubs and quiet nodes. The test of real nodes is unchanged | No |
| K866 | `TestCheapWorkDoesNotWaitForCostly` | **Restored, and wider.** Cheap work is timed 60 times from the first second on, with the old limit. The cores of costly work are exact as before once it is costliest. Until then a lone user's backlog may take the last core, which is the rule since `19ba3054` | No |
| K867 | `TestOneLossMovesFewNodes` | **Restored** with its fix in `5909f55f`: at most 60 nodes move, for a quiet node, two servers and a relay | Yes |
| K868 | `TestStarvedNodesAreNotTaken…` | **Restored, and stricter.** Each of the six seeds must give a `53000`, with hubs too. A run goes on past its 15 s until one has come, which none needs today | No |
| K869 | `TestClientsThatWerePassedToAHub…` | **Restored.** The first node must pass both connections on. The test sets the wait for that to a minute, in place of 100 ms | No |
| K870 | Roll-ups' differential test | **Restored.** Its late readings are a microsecond after their neighbours again. That failed as before, and passes now that the reference adds times up as `numeric` | No |
| K870 | `askAll` | **Not restored.** It still asks up to five refused queries again, alone. Its nodes have real deadlines, so a machine that stands still for 2 s rightly gives `53000`. That nothing is refused short of an overload is tested on a fake clock, in `admission` | |
| K871 | `TestARefusedLineIsKeptAndCounted` | **Restored.** It runs under the race detector with every assertion, and with one long line in each post, not a thousand | No |
| K871 | `router`'s races of deletions | **Not restored under the race detector,** for the reason of `askAll`. The plain run allows no refusal, and answers are judged alike in both | |
| K872 | `TestBarrings` | **A scene is expected to fail:** [a restore's step outwaits voters that come and go](bugs/a-restores-step-outwaits-voters-that-come-and-go.md). The failing seeds change with any timing, so none is pinned. The default seeds have no excuse | No |
| K873 | Two catalogs | **Restored** as `TestEitherOfTwoCatalogsCanBeChosen` | Yes |
| K874 | The harness's load `mqtt` | **Restored with a flag.** Two of three JSON devices send their text under `s` again, and the subscriber has `--sensor-keys s`. With no flag such text is kept as `doubtful name`, which is the documented rule | No |
| K875 | `TestSeeds` | **Restored:** [the search had kept finished runs](bugs/the-search-of-seeds-filled-its-memory.md), and `.ci/run` sets no limit of memory | Yes |

Three more tests changed with them. A second reader has read only the last.

| Test | Change |
| --- | --- |
| `TestSeals`, `TestAdoptions`, `TestBarrings` | [The judge was wrong](bugs/the-judge-of-seals-believed-a-leftover.md), and no longer takes a leftover's last step for its range's |
| The harness's loads `plants` and `mqtt` | They share their code with `byplant` and `kafka`. The judges are the same |
| `TestQuietNodesKeepTheirServersWhoeverHasLoaded` | Stricter: it also checks the stand-ins of zones that have loaded. One model wrote that, and another read it |
