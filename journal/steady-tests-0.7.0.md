# Repeating the tests of 0.7.0

**The problem.** Three of the last four submissions were refused, each for one test that fails now and then. This round added or changed over 300 tests in two hours.

**Method.** A model listed the tests whose bodies differ from 0.6.0's as they landed, read most of them, and ran each alone in its own process with `CI=true`.
Up to 22 such processes shared four cores, on a machine whose load was between 40 and 160. *Stops* are `SIGSTOP` for 1 to 2 s at random moments.
The old tests are those of recovery, backups, connectors, commits and the node's servers, and under the race detector of `sql` too. Time ran out before all of them had run.

| Tests | How | Tests | Runs | Failures |
| --- | --- | --- | --- | --- |
| New or changed | Crowded | 337, of which 242 ran 50 times or more | 14,946 | 5 |
| New or changed | 2,207 stops | 309 | 5,371 | 0 |
| New or changed | `-race` | 227 | 3,810 | 2 |
| Old | Crowded | 528 | 1,036 | 0 |
| Old | `-race` | 477 | 477 | 1 |
| `shoal torture` | All scenarios once, and `reboots` 12 times after its fix | | 31 | 0 |

The first row has 9 runs of `TestDashboardsReadOneSnapshotWhileThreadsStall`, with its tag.

## What was found

| Cause | Shown by | Remedy |
| --- | --- | --- |
| **The product:** [a query's look at a migration gave `72000`](bugs/a-look-at-a-migration-gave-a-lost-snapshot.md) | A full run | It starts again |
| **The product:** [a slow client lost the refusal of its message](bugs/a-slow-client-lost-the-refusal-of-its-message.md) | A full run | The rest of the message has a minute to arrive |
| A test cleared its write hook while a failed commit's clean-up still read it | `-race`: 2 of 14 runs, and none since | The hook stays in place. Three tests whose hooks could meet a lease's renewal got the fake clock |
| `TestAMessageThatFitsNoPostStopsNoOther` took 10 GB once messages were kept whole, mostly for its disk in memory | 4 of 5 copies were killed at a cap of 16 GiB | A proxy counts the kept bytes, and it takes 1.3 GB |
| The console's test crashed two nodes, probably before gossip had told of their replicas | A full run; 40 repeats did not show it, so the cause is from the code | It waits for that |
| A new test took the name of an old one's file, and so deleted `TestASpellOfStallsMakesFewEventsAndHidesNoLongerOne` | Comparing the names of tests | It is back |

Two failures were the method's own. Network namespaces that share `/tmp` let one S3 server join another's, as [before](steady-tests.md), so later runs had a `/tmp` of their own.
And `TestARandomSchemaThatIsFollowedRestoresToTheSameAnswers` was still at work under `-race` when the runner's five minutes ended.

## Tests over 10 s

These are the least times on crowded cores. None was made cheaper: each runs in parallel with others.

| Test | Seconds | Spent on |
| --- | --- | --- |
| `TestRandomMomentsRestoreAsTheyWereAndGoOnAsTheirOriginal` | 27 | 17 s of CPU |
| `TestAMigrationIsSeenWholeAfterManyOthers` | Not noted | 13 to 16 s of CPU |
| The three tests of `archive_losses_test.go` | 22 to 27 | Mostly waits |
| `TestAVoterThatWasLongSilentStandsInForAnother` | 12 | A sleep of 8 s |
| `TestAnUnfinalizedClusterIsFollowedThroughItsUpgrade` | 11 | Mostly waits |

**What remains.** The slowest new tests ran under 20 times and the old ones once or twice, which cannot rule out a rate of a few percent. `shoal torture` draws new seeds in each run, and is the likeliest to fail.
Keeping an unreadable message of 65 MiB allocated 4.4 GB in the scans of `rowtxn`'s rejecter, which nobody has looked into.

**Wrong guess.** Reading suggested races in several tests of Kafka and of recovery, and none of them failed. Whole runs found both faults of the product, and repeats of single tests found neither.

## The second session

The same method, on the 152 tests that were new or changed since `39bcf87d`. Six cores were shared with others' builds and clusters, at a load of 60 to 170. Most tests were repeated only as they were soon after they landed.

| Tests | How | Tests | Runs | Failures |
| --- | --- | --- | --- | --- |
| New or changed | Crowded | 153, of which 120 ran 50 times or more | 7,017 | 20, all of one test |
| New or changed | 293 stops | 67 | 1,028 | 0 |
| New or changed, of the first 123 | `-race` | 79 | 790 | 2, of the same test |
| New or changed, of real nodes | Three at once on two cores | 15 | 238 | 0 |
| `TestSeeds` | CI's 3,000 seeds and 1,000 new ones | | 4,000 | 0 |
| Whole packages | Once or twice | 73 packages | | 0 |
| `shoal torture` | All scenarios once, six again, and `backup` with a bucket three more times | | 28 | 1 |

| Cause | Shown by | Remedy |
| --- | --- | --- |
| **The product:** a node that asks one replica of the meta range at a time hedged after the call's own limit, and the two timers raced | `TestANodeOfACrowdThatHearsNoReplicaDialsOneAtATime`: 20 of 50 runs, and 0 of 240 since | It does not hedge |
| **The product:** [a long commit waited twice in one outage](bugs/a-long-commit-waited-twice-in-one-outage.md) | Other seeds of one test of the simulation: 7 of 69 | It waits once |
| Four findings of the linter | Two of four runs | Fixed |
| `TestQuietNodesKeepTheirServersWhoeverHasLoaded` had come to check only two servers of one share | Reading | It checks all of its zone's, in every share |

**Open.** Torture's `backup` with a failing bucket failed once, when `shoal backup` outlasted its 90 s at a load of 140. The run's logs were lost. In three more runs the backup took 36 to 78 s, and in two of `39bcf87d` beside them 22 and 44.
Its own CPU time was under a second, and the nodes' statements took 0.5 to 2 s each, so starvation is the likely cause. Those few runs do not rule out that backups have become slower on starved nodes. The scenario passed in the full run, which had all cores.

`TestSeals` can fail falsely after any change of timing, if only a replica that is becoming a leftover names a segment. That was seen in a trial build, and the check is unchanged.

**What the method missed.** `sql/plan`'s pinned formats failed on main for most of an hour, and a model that reviewed other changes found that. The package takes 13 ms, but it had no changed test and came late in the order. Run all the quick packages first.
The simulation's scripted tests use one seed, so repeating them shows nothing: only one of them was tried with other seeds, and that found a fault.

## The third session

The same method, on the 198 tests that were new or changed since `541af1d3`, on five cores at a load of 45 to 135. Most were repeated only as they were soon after they landed.
The simulation's 34 and six seeded searches of storage ran only with their packages.

| Tests | How | Tests | Runs | Failures |
| --- | --- | --- | --- | --- |
| New or changed | Crowded | 155, of which 136 ran 50 times or more | 7,481 | 0 |
| New or changed | 809 stops | 155 | 2,113 | 0 |
| The first of those, and old ones of `sql` that hook a write | `-race` | 83 | 1,550 | 0 |
| Old, on one real node | Crowded | 356 | 4,562 | 0 |
| `internal/tests/limits` | Whole, beside the others | 3 | 12 | 0 |
| Whole packages | Once or twice, and the simulation three times | 135 packages | | 3 |
| `shoal torture` | All scenarios once, and four of them 9 to 12 times more | | 61 | 0 |

| Cause | Shown by | Remedy |
| --- | --- | --- |
| **The product:** [at version 6, a suspect that was behind heard of no wait](bugs/a-suspect-that-was-behind-heard-of-no-wait-at-version-6.md) | The full run: one of 3,000 seeds | It is told |
| **The product:** [`shoal.free_expired` succeeded, and freed nothing](bugs/freeing-by-command-went-by-a-slow-clock.md) | The full run: torture's `random` | It is refused |
| A new clock reads 1, so a test's deadline of one less was 0, which means none | A whole package. `TestAWriteAfterItsDeadlineSavesNothing` then failed 7 of 150 runs, and 0 of 200 since | It waits for a later stamp, as does a test of the client that sets the deadline 1 |
| A failed index is now dropped in the background, which read a hook while an old test cleared it | The full run, under `-race` | Another model had the test wait for that. It and 17 like it then passed 50 times each |
| Three packages' pinned formats lacked a field | The quick packages | Pinned again. One type is pinned in several packages |
| One finding of the linter | | Fixed |
| Two tests had lost a claim when their behaviour changed | Reading | `TestAPartitionsFormerOwnerBringsNoReadingBack` shows again that the kept partition's record is saved, and the test of large transactions bounds what those that wait hold |

**What remains.** `internal/tests/limits` judges real memory: its highest peak was 302 MiB of the 384 that it allows. Any change of the router, the replicas or the clock deals the simulation's seeds anew, and only `.ci/run` tries all 3,000. Torture draws new seeds each time.

**Wrong guess.** The new tests were taken for the risk, and none failed. The one that failed by chance was old, and so were both faults of the product.
