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
