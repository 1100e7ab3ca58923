# The independent check with power cuts, buckets and floods

A tester who wrote none of the store made these runs with [the checker](../docs/internals/harness.md), on eight cores and a real disk, after [the earlier ones](independent-check.md).
**None showed a lost write or a wrong answer of the unchanged program. Two promises that had never been checked were broken.**

## Every run that was begun

A name stands for the flags of that standard run. Most runs shared their cores with a build, a case or another run. Deadlines were judged unless a run is called starved.

| Commit | Seed | Run | Result |
| --- | --- | --- | --- |
| `bc29de22` | 7101 | `hubs` | Passed |
| `bc29de22` | 7101 | `machines` | **Failed**: eleven young snapshots got `72000` after reboots, which is a known issue |
| `bc29de22` | 7102 | A trial of the new loads for 20 s, with a power cut and a bucket | **Failed** by the checker's mistake: `relayed` took equal rows for repeated ones. Its query now names the device |
| `bc29de22` | 7103 | The faults of `lone` on five nodes, under `unheld` | **Failed**: one of 7,812 queries waited 708 ms for a slow replica |
| `bc29de22` | 7104 | `lone`, without `unheld` | **Failed**: one of 9,908 queries waited 767 ms for a slow hub |
| `bc29de22` | 7105 | Floods of 250 clients a node with mixed queries, on four nodes, starved | Passed. The flood was then made stronger |
| `bc29de22` | 7106 | `power`, for four minutes | **Inconclusive**, with no violation in 14 power cuts: no deletion met a segment. `erase` now fills its table first |
| `bc29de22` | 7107 | `relayed` | Passed, with 2,734 commits of that load |
| `bc29de22` | 7108 | `bucket` | Passed, with 723 deletions within a segment, 336 of them in the bucket |
| `bc29de22` | 7109 | `zones` | Passed. Both losses of a zone were reboots, so none was cut off |
| `1576cf15` | 7113 | `flood`, which is starved | **Failed**: twelve transactions that inserted a row got `53000` |
| `1576cf15` | 7114 | `cursors,unheld` for two minutes, mostly under `majority` | Passed, with 28 cursors on sound lines in outages |
| `1576cf15` | 7115 | `power` | Passed, with 227 deletions within a segment |
| `1576cf15` | 7116 | `first` | Passed |
| `1576cf15` | 7117 | `tables` | Passed |
| `1576cf15` | 7118 | `erase,late,tickets` for five minutes with `--seal-soon`, under pauses, stutters, storms and reshaping, starved | Passed. [The voters that once differed](bugs/voters-differed-once-at-a-seal.md) did not do so again |
| `1576cf15` | 7119 | `relayed,tickets` on 18 nodes under `zombie,hubs,naps,churn`, starved | Passed |
| `8ed1438c` with both fixes | 7113 | `flood`, by the fixes' author, on four crowded cores | Passed, in five floods. One slow reply was not judged, as the run is starved |
| `094bc599` | 7104 | `lone`, by the fixes' author, on four cores | Passed, with ten lone faults, of which three were slow links |
| Broken on purpose | 7110, 7111, 7112, 7121 | Short runs | Failed, as they should |
| Broken on purpose | 7120 | A short run of `relayed` | Passed, because the break did nothing: its caller ignores an error beside a commit |

## What is newly checked

Each check but the last also has hand-made answers that fail it.

| Promise | By | Shown to fail on real nodes by |
| --- | --- | --- |
| Readings and inserted rows are not refused because of reads | `flood`, `additions` | The program itself (7113) |
| One slow, paused or dead replica, hub or keeper stalls no query | `lone` | The program itself (7103, 7104) |
| What a roll-up cannot hold is refused by name | `unheld` | A build without the refusal of `DISTINCT` (7110) |
| A transaction through a hub is whole, applied once and fresh | `relayed` | A build that refuses some that have committed (7121). One that aborts their intents (7112) was caught only by the first load |
| A `DELETE` of sealed readings is exact on every voter | `erase`, `ownreplicas`, `diverged` | A build in which one node ignores a fifth of its tombstones (7110) |
| A `FETCH` on a sound line gets no `58000` | `cursors` | A build that refuses one in 60 (7110). That gave `unavailable`; only hand-made steps gave `bystander` |
| A power cut loses no acknowledged write | `powercut` | A build that does not sync its log (7111). Its cluster never recovered |

The hand-made outage of `TestEachStepOfACursorIsJudgedByItsOwnTimes` now has a fault with the same start and end, or its refusals would count as outside faults. What it expects is unchanged.
A model that did not write them has read the changes to existing checks and tests, and found each at least as strict as before. A needless `53000` of a `FETCH` still passes, as that of a query does.

The standard runs `first`, `later`, `bench`, `tables`, `byhand`, `power`, `bucket` and `flood` were then made at `d7d5d7f8` with the seed 8301, and all passed. That commit still had the fix for the flood.

## Finds

[The slow link](bugs/heavy-queries-waited-for-one-slow-link.md) is open again. The fix of [the flood](bugs/a-flood-of-queries-got-an-insert-refused.md) was undone.

- **Heavy queries wait for one node whose link has become slow.** Its first delayed message ends the suspicion, before any probe has measured it, and heavy reads are not hedged. On three nodes, queries through the other two waited 0.75 s for a delay of 700 ms, and got `53000` after 1.85 s for one of 2 s. Release 0.4.0 does the same. With a pause in its place, no query failed. The delay came from the faults file, as this kernel cannot add one.
- **A flood of queries gets an `INSERT` in a transaction refused.** By reading, it looks its key up through the gate of queries. A script showed it in three of eight runs of various sizes, and in neither of two with no flood. Lone inserts, readings and posts were never refused.

One more trial found nothing. Of about 50 odd aggregates, roll-ups accepted 15. Each gave the same answer in two time zones, and before and after freezing.

The standard runs `later`, `bench`, `byhand`, `starved`, `starved-hubs`, `naps`, `zombies` and `torture` were not made. Upgrades and MQTT were not checked.
