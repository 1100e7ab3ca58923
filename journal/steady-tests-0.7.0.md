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
