# The independent check for release 0.6.0

A tester who wrote none of the store recorded clients' requests under faults, with [the harness](../docs/internals/harness.md). This check made the runs that the [third](#the-third-check-of-this-release) had left out.
That one follows, and then the [second](#the-second-check-of-this-release) and the [first](#the-first-check-of-this-release).

**No run lost an acknowledged write, gave a wrong answer or saw a node crash.** Two bugs were found, and are fixed: a late refusal of advisory locks, and a count that took minutes on a full node.
`hubs`, `cold` and the scenario `random` failed on late refusals that fit known issues. Three other runs failed by the fault of their load or mock.

## Every run that was begun

Each had six cores unless it says otherwise, on a machine with a load of 70 to 180 and one disk.

| Commit | Seed | Run | Answers | Result |
| --- | --- | --- | --- | --- |
| `a8289c91` | 8427 | `hubs` | 75,780 | **Failed**. 14 late refusals (find 3) |
| `a8289c91` | 501 | The six loads, each broken on purpose, on two cores | 129 | Failed in all six, as it should |
| `a8289c91` | 7719 | The six loads | 10,478 | **Failed**. Nine late refusals (find 1) |
| `a8289c91` | 28202 | `rollback` | 6,015 | Passed |
| `a8289c91` | 29049 | `rules` | 14,538 | Passed |
| `a8289c91` | 6287 | `tables` | 15,256 | Passed |
| `a8289c91` | 502 | The load `mqtt` for 5 s, on two cores | 30 | **Failed**. The load was outdated (find 6) |
| `d7887a40` | 30417 | `grants` | 5,145 | Passed |
| `d7887a40` | 2120 | `mqtt`, with the mended load | 14,440 | Passed |
| `d7887a40` | 12574 | `zombies`, on two cores | 12,665 | Passed |
| `d7887a40` | 5205 | The 16 scenarios | | 15 passed. `random` **failed** on one late refusal (find 4) |
| `d7887a40` | 28989 | `byhand` | 13,505 | Passed |
| `d7887a40` | 23014 | `cursors` | 8,489 | Passed |
| `d7887a40` | 29814 | `bucket` | 10,410 | Passed |
| `d7887a40` | 31000 | `cold` | 10,608 | **Failed**. Five late refusals (find 5) |
| `d7887a40` | 12591 | `bench` | 7,726 | Passed |
| `7a889923` | 4410 | `forupdate`, `advisory` and `checks` on two cores, with `--starved`, under zombies, stalls, reboots and lost majorities | 1,157 | Passed |
| `7a889923` | 7719 | The six loads, on four cores | 9,383 | **Failed**. The load `kafka` was outdated, and its mock wrong (find 7) |
| `34ac879d` | 7719 | The six loads | 9,870 | **Failed**. The mock left a partition unread (find 7) |
| `34ac879d` | 7719 | The six loads, with the mended mock | 9,851 | Passed |
| `34ac879d` | 898 | `servers` | 68,148 | Passed |
| `34ac879d` | 18846 | `power` | 10,309 | Passed |
| `34ac879d` | 18846 | `rollback` | 6,016 | Passed |
| `34ac879d` | 14141 | `upgrade` | 10,531 | Passed |

`d7887a40` is `5b247ed9` with the mended load `mqtt`. One `flood` was cut off after 33 s on purpose, to try a time limit.

## After the last change

`b49e2c2f` has the release's code. Twelve runs with seed 9417 went in five lanes of six cores, on one disk, at a load of about 100. None lost a write, gave a wrong answer or crashed a node, and none was repeated.

| Runs | Result |
| --- | --- |
| `changes`, `moments`, `rollback`, `power`, `rules`, `upgrade`, `flood`, `grants` | Passed |
| `first`, `later` | **Failed**. Three writes of rows got `40003` after 2.2 s, all within the same eight seconds of their runs |
| `server-tree` | **Failed**. Five writes got `40003` after 2.2 to 4.5 s, each while the harness stalled too |
| `server-zones` | **Failed**. One snapshot ended early with `72000` |

They have the shapes of the known issues on starved clusters, contended writes and young snapshots. They were not traced.

The six loads were a patch ([since merged](bugs/torture-lacked-six-loads.md)), as the release was to change as little as it could. They ran on five nodes, with `--duration 4m --qps 40 --faults all`.

| Load | Wants |
| --- | --- |
| `forupdate`, `advisory` | Transactions that count a table and add that count, after reading a common row `FOR UPDATE` or taking a lock, never add the same |
| `checks` | Racing transfers that only a `CHECK` guards overdraw nothing, and keep the sum |
| `summaries` | `counter_agg`, `time_weight` and `state_agg` of a roll-up agree, and have each reading once, while its table frees them |
| `byplant` | A small table shows a user's present plant alone, in open sessions |
| `kafka` | As `mqtt`, through `shoal kafka` and the mock broker kfake. A third of the records have no time |

## Finds

1. **Without the clock, an advisory lock was refused after 3.0 s.** Its statement waited 1.5 s for a snapshot, and its first attempt then got a new deadline. `7a889923` fixes it, and it takes 1.85 s.
2. **A count of 860,000 deleted sensors took over 120 s on a node with full memory**, where 0.5.0 took 3.2 s for 640,000. The case O1 showed it. A line is read a sensor at a time, and the cache had no room for its corrections,
   so they were decoded twice for each of 20 sensors. `a208e8df` reads such a line by batches, in 3.3 s.
3. **Eighteen nodes on six cores still refuse late**, after 2.1 to 3.6 s. Nine of the 14 fell in a rolling restart, and the harness had stalled during eleven. Between faults, the worst second had a p99 of 593 ms.
   They were not traced one by one. `hubs` has passed in no check of this release, though `servers`, which has the same loads and faults, has passed three times.
4. **A `COMMIT` got `40003` after 2.5 s**, on a node whose messages took 122 ms, while one node was dead and two others were cut off in turn. It had spent 658 ms on the clock, as several attempts would.
   That fits the known issue of contended writes, but that it had a rival was not shown.
5. **A query that needs a silent bucket is refused after 8.0 to 8.3 s**, which is a known issue.
6. **The load `mqtt` could not pass.** Its JSON had changing text under the key `s`, which this release keeps apart as a `doubtful name`, as the manual says. The key is now `message`. A second reader found the load as strict.
7. **kfake never expires a member that is killed while it joins**, so its partitions stay unread. The last run had a mended kfake, and the same seed. Before that, the judge also took the renamed `SENSOR.kafka_record` for a number.
   One `shoal kafka` that was told to stop during such a join ended only after a minute, which the judge called `recovery` and then `crash`.

## The cases of earlier bugs

All 233 ran on `a8289c91`, three to six at a time on two cores. 220 were right at once, with all 25 of `open`.

| Case | Then |
| --- | --- |
| Z2 | Shows its bug, as expected with `--pass-clients` |
| O1, of making room | Could not tell twice, which was find 2. It is right on `34ac879d` |
| X1, X3, X4, S2, Y11, T8 | Could not tell on the crowded cores, and were right alone |
| T17 | Ran out of its 40 s, and so claimed its bug. It asks for four cores, and was right on those |
| H5, W1 | Can no longer tell, as segments lie on voters. `TestADeadNodeWithTheLastCopyOfANewSegmentIsNotRelieved` and `TestCopiesOnADeadDiskDoNotCount` force what they looked for |
| U103 | Can no longer tell, as a bare majority waits for `shoal vouch`. A copy that vouches is right. `TestAMajorityThatIsSureOfItsHistoryMigratesAlone` wants the segments whose lack was the bug, but takes no backup |
| O6 | Can no longer tell, as it looks for statements that the tools no longer send. A copy that pauses the node of any statement is right. `TestWorkOnANodeThatFallsSilentEnds` covers the tools' common client |

Thirteen cases, of recoveries, readiness and O1, were repeated on `34ac879d`, and were right.

## Earlier releases

These tests of `internal/tests/acceptance` passed on `a8289c91`.

- `TestReleasedClusterOpensWhole` opens the stopped and the killed folders of all five releases, and of an unfinalized 0.5.0. It compares each node's own replicas with that release's answers.
- `TestReleasedBackupRestoresWhole` restores their six backups.
- `TestUpgradeFromTheLastRelease` takes a loaded cluster from `9f7c1dcd` forward one node at a time, back and forward again, finalizes it, and audits each replica. It recorded 25,295 operations.

The run `upgrade` did the like on `34ac879d`, with kills and pauses.

## Promises with no load or judge

The earlier lists stand. The harness has nothing for these, which rest on tests, cases or benchmarks.

| Area | Promises |
| --- | --- |
| The brief | The p99 of 100 ms, how soon a hot range is spread, and 1,000 machines |
| Only in the patch | `FOR UPDATE`, advisory locks, `CHECK`, summaries in roll-ups, `by_plant` and `shoal kafka`. No run here had a real Kafka |
| SQL | Meaning what PostgreSQL does, gap filling, deferred foreign keys, their actions other than `ON DELETE CASCADE`, `ALTER COLUMN`, `REINDEX`, and a feed's `follow` |
| Tools | `shoal import`, Parquet, tag maps, Sparkplug and MQTT 3.1.1, `shoal recover`, and a restore that meets a fault |
| Operating | Refusals at full memory, the return of freed disk, sweeps and clones of a bucket, certificates, the console, and the migration of releases before 0.5.0 |

## Where the promises are weaker than in 0.5.0

A rebooted bare majority waits without limit, an operator's false word gives the first promise up, and five assumptions are stated. Those were decided beforehand. These were not, as of `34ac879d`:

- A voter that has stood still for a second may end a young snapshot, also after a plain `SIGSTOP`.
- The 2 s except whatever is a known issue. That list has gained paced commits and a step of a restore, and its contended write no longer needs an outage.
- The known issues begin with three more exceptions: a whole number that names a device, a request that was held back and has no deadline, and Kafka's records with no time.

## Wrong guesses

- The case O1 first seemed to have starved, like seven others. Running it alone showed the bug. A case that cannot tell has not passed.
- The load `checks` expected a racing overdraft to get `23514` at its `COMMIT`. None did, and 269 requests got `40001`.

## The third check of this release

It was made after the changes that followed `e40e609f`.

**No run lost an acknowledged write, missed or doubled a row, or saw a node crash.** One found a `now()` that was up to 1.9 ms too early, which is fixed. Others failed on late refusals, lost snapshots, two stalled queries or a slow recovery. No judge or limit was changed.

### What is promised

The earlier lists stand. These promises are new, or rest on new code.

| Promise | Checked by | Shown to fail by |
| --- | --- | --- |
| A copy that another copy feeds, or that dozes, gives no stale or partial answer | `server-tree` | A build whose dozing copies below the first level close 2 s too much: 2,078 violations |
| Relays' timetables change no stamp | `server-tree` | A build whose relays answer 100 stamps early while they keep a timetable: 36 |
| `now()` is no earlier than a statement's arrival | The load `clock` | The store itself (find 1) |
| An `Append` of one width survives power cuts, and waits for finalizing | `power`, `upgrade` | Not shown |
| Large writes that take turns are saved once, and refused in time | `later`, `hubs`, `servers` | Not shown. No run proves that one waited its turn |
| Paced commits of rows are whole, and refused in time | By hand (find 3) | Not shown |
| Queries that are refused early crowd out no write | `flood` | As before |
| A followed backup restores any moment, with no later write | `moments` | Not shown here |
| A waiting feed is refused in time | `changes`, with seed 27253 | That seed, on `f4c77ac7` |
| `shoal kafka`, `by_plant`, and summaries in roll-ups | No load of the harness | |

**No standard run reached the first two.** `servers` has five servers in a share, and a second level needs seven. Relays keep timetables only if they have half their machine, and messages are slow.
So `server-tree` is new. It has 21 nodes and 2 ms on each message, and is inconclusive unless a log shows a copy that a copy fed. Each broken build ran in that layout for 30 s, with `--starved --faults reshape`, where the sound one passed.

### Every run that was begun

Each had six cores of a machine of 32, but the starved ones, which had two. All shared one disk. Those of `46ffcb19` ran six at a time, at a load of about 220, and other tests used some of their cores.
Those of `d47c5563`, which has the last fixes, also ran six at a time, with nothing beside them.

| Commit | Seed | Run | Answers | Result |
| --- | --- | --- | --- | --- |
| `e66c3581` | 24254 | `server-tree` | 17,429 | **Failed**. 14 early `now()` (find 1) |
| `e66c3581` | 22111 | `upgrade` | 10,908 | Passed |
| `e66c3581` | 32824 | `power` | 10,012 | Passed |
| `e66c3581` | 25348 | `servers` | 61,996 | Passed |
| `f7d2a965` | 24254 | `server-tree`, after the fix | 17,668 | Passed |
| `46ffcb19` | 16640 | `first` | 127,496 | Passed |
| `46ffcb19` | 6214 | `later` | 68,163 | Passed |
| `46ffcb19` | 11185 | `moments` | 16,947 | Passed |
| `46ffcb19` | 20768 | `zones` | 11,791 | Passed |
| `46ffcb19` | 27253 | `changes`, after the fix | 15,246 | Passed |
| `46ffcb19` | 12836 | `machines` | 21,867 | **Failed**. Four `72000` after reboots (find 4) |
| `46ffcb19` | 31843 | `servers` | 81,701 | **Failed**. Eight late replies (find 2) |
| `46ffcb19` | 7467 | `hubs` | 86,854 | **Failed**. Eight late replies (find 2) |
| `46ffcb19` | 12395 | `starved` | 7,203 | Passed |
| `46ffcb19` | 15469 | `naps` | 2,549 | Passed |
| `46ffcb19` | 29063 | `starved-hubs` | 7,841 | **Failed**. No recovery under load (find 5) |
| `d47c5563` | 6068 | `server-tree` | 18,063 | Passed |
| `d47c5563` | 16140 | `server-zones` | 17,299 | Passed |
| `d47c5563` | 9000 | `upgrade` | 10,670 | Passed |
| `d47c5563` | 25764 | `power` | 9,866 | Passed |
| `d47c5563` | 6749 | `relayed` | 10,477 | Passed |
| `d47c5563` | 31671 | `flood` | 1,917 | Passed |
| `d47c5563` | 23085 | `starved-hubs` | 9,909 | Passed |
| `d47c5563` | 23397 | `lone` | 19,870 | **Failed**. Two queries took 750 and 767 ms (find 7) |

The runs `bench`, `rollback`, `rules`, `tables`, `grants`, `byhand`, `cursors`, `bucket`, `cold`, `mqtt`, `zombies` and the scenarios were not made. `hubs` has not passed, and it and `servers` were not repeated on `d47c5563`.

### Finds

1. **`now()` could be earlier than the statement's arrival, by one trip from the keepers.** A node that hands its queries to servers guesses the time. It had an upper bound only after a relay's answer, and otherwise took the median, which is a lower one.
   No query missed a reading. The code of 0.5.0 is the same, and messages on one machine are too quick to show it. `bdc08f34` fixes it, with `TestAGuessOfTheTimeIsNotEarlyHoweverSlowTheKeepers`.
2. **Eighteen nodes on six crowded cores reply late.** Eleven of the 16 replies fell within one minute, in both runs. Nodes then logged that they stood still, and syncs of 50 to 300 ms.
   Four were scans of text that had no answer after 5 s, most of which went to queues and to waiting for other nodes. The other twelve were refusals after 2.1 to 4.2 s, and were not traced one by one. The promises allow both for a starved node.
3. **A paced commit of rows counts as a bulk load.** Sixty sessions inserted 200 to 5,000 rows at a time, beside 8,000 queries a second, while two of their range's voters were paused three times. All 1,577 commits were whole or absent, as their replies said.
   Commits of up to 1,000 rows ended within 1.82 s of meeting the outage, but up to 5.2 s after they arrived. Two of 78 with 5,000 rows took 2.10 and 2.36 s from meeting it. The five nodes had one core each, which they shared with the clients.
4. **Young snapshots get `72000` after reboots**, as in every release. The promises allow it and the judge does not.
5. **Eighteen nodes on two cores, which other tests used too, kept refusing with `53000`** for a minute after a reshaping. They recovered once the load stopped. One stream's last write was never acknowledged, which fails the audit too. Whether an older build does better was not tried.
6. **A keeper's own stall could put its cluster time forward**, for a round. This was found by reading: its wall clock was read later than the moment that the sample was dated by. `a32f8250` fixes it.
7. **Two queries waited for a node whose messages took 700 ms.** One read a line, and one the whole fleet. Their nodes logged 703 ms for the network, so no hedge answered. That fits the known issue of heavy reads, as in the second check, but that they counted as heavy was not shown.

### Counts that were one too low

[Five overloaded runs](small-queries.md#not-explained) once had thousands of such counts, all of prepared queries with `now()`. Two restarted nodes on one core ran `shoal bench --scale 0.03` again, for 20 s each time.

| Fault | Queries a second | Answers checked | Wrong |
| --- | --- | --- | --- |
| None | 9,000 | 206,799 | 0 |
| Either node, the generator or all three keep stopping, for 0.05 to 2.25 s | 6,000 to 26,000, in four runs | 425,792 | 0 |
| The nodes' wall clocks step 30 ms forward | 9,000 | 207,583 | 11,257 |
| They step 200 ms | 26,000 | 237,452 | 35,145 |

A step gives just that picture. The store's window moves with its clock, and the generator's does not, so a count lacks its oldest reading. Every example was a prepared query.
Pauses give nothing of the kind. That the machine's clock did step in those five runs cannot be shown any more, but the generator now says so beside a wrong answer.

A third attempt (K825) was made on 0.7.0, on a shared machine. Two nodes on one core were restarted before each run, and offered 26,000 queries a second for 20 s.

| Fault | Answers checked | Wrong |
| --- | --- | --- |
| None, in three runs | 758,641 | 0 |
| The generator stops six times, for 0.1 to 0.6 s | 235,962 | 0 |
| The nodes' wall clocks step 30 ms forward | 256,660 | 1,776. The examples are prepared queries, one too low |

A step under the generator alone can change nothing, since it reads the wall clock once and then counts monotonic time. So a step of the machine's clock is a step of the nodes' alone, as in the last row.
A reply's time is read after the reply, so no delay in the generator can make a count seem too low. No other cause was found.

### Changed tests

Their second reading found no assertion of a fault test gone. Three changes make a test easier.

- In CI, real nodes keep their files in memory. Syncs then take no time, so a kill seldom falls between an append and its sync. Injected slow disks and the runs above still cover that.
- The differential test asks a refused query again, at most five times or once in a thousand.
- `TestCheapWorkDoesNotWaitForCostly` now measures after 6 s, so nothing guards cheap work in the first seconds of a lone user's costly backlog.

### Wrong guesses

- The keeper's stall (find 6) seemed to explain the low counts. It cannot: a small cluster's `now()` comes from the very round that took the sample.
- In `hubs`, the pause of one node seemed to cost 285 queries. The shared disk had stalled for 2 to 4 s just then, in nodes all over the cluster.

## The second check of this release

A tester who wrote none of the store recorded clients' requests under faults, with [the harness](../docs/internals/harness.md), after the changes that followed `23ab5073`.
Most runs had four cores, where the standard ones ask for six idle ones, on a machine whose 32 cores had a load of 50 to 220. Deadlines were judged all the same.

**No run lost an acknowledged write, gave a wrong answer or saw a node crash.** Several failed on late refusals, lost snapshots, one stall or one slow recovery. Each is traced below, and no judge was changed.

### What is promised

The lists of [0.5.0](independent-check-0.5.0.md) and of [the first check](#the-first-check-of-this-release) stand. These promises are new, or rest on new code.

| Promise | Checked by | Shown to fail by |
| --- | --- | --- |
| Servers and their standing copies change no answer, and one that fails stalls no query | `servers`, `server-zones`, `relayed`, `lone` | Not shown for copies. The harness does not demand that any was read, but the nodes' logs had two shares with five servers each |
| The tempo and the shorter writes change no answer | Every run | Not shown, and no run records its tempos. The simulation has `TestTempos` |
| A query that a node's own copies serve is fresh, and of one snapshot | The base load | A build whose quick path reads 400 stamps early: 1,678 violations |
| Cached rows and joins follow every change | The base load | A build whose ledger lists no changed device: 22,597 |
| Reads crowd out no insert or post, and an overloaded node recovers | `flood` | The code before this round's admission |
| The allowance lets background work finish | Only the recovery after each fault | Not shown |
| A feed gives each commit once, whole and in order, on any node | `changes` | A build that forgets a seventh of the commits across ranges: 160 |
| A refreshed view comes to equal its query, a whole refresh at a time | `changes` | Hand-made answers |
| An index finds just its table's rows, no unique value is taken twice, and no row lacks its parent | `rules` | A build whose commits do not hold the parent: 106. Hand-made answers for the others |
| New features wait for finalizing, and 0.5.0 rolls forward and back | `upgrade`, and by hand | Hand-made answers |
| `FOR UPDATE` loses no update, an advisory lock has one holder, and `CHECK` holds under races | No load of the harness. `CHECK` by hand | |

Each broken build ran for 15 s on three nodes, with `--starved --faults reshape`.

### Every run that was begun

Each had a fresh seed. *Shared* means that the project's whole test suite ran on the same cores.

| Commit | Seed | Run | Cores | Answers | Result |
| --- | --- | --- | --- | --- | --- |
| `22191dd7` | 11193 | `relayed` | 4 | 10,346 | Passed |
| `22191dd7` | 7193 | `flood` | 4 | 2,210 | Passed |
| `22191dd7` | 4313 | `servers` | 4, shared | 123,133 | **Failed**. 2,691 late replies and four `58000` (find 1) |
| `8a3b0ed3` | 12861 | `upgrade` | 4, shared | 10,284 | **Failed**. 231 late replies, one `58000` and one `72000` (find 1) |
| `8a3b0ed3` | 31393 | `rules` | 4, shared | 15,587 | Passed |
| `8a3b0ed3` | 1 | Children and deletions of their parents, under `stallboot` | 8, shared | 555 | Passed: see the wrong guesses |
| `8a3b0ed3` | 8873 | `changes` | 4, shared | 16,598 | **Failed**. Nine late refusals (find 1) |
| `74633463` | 16510 | `first` | 4, shared at first | 121,708 | **Failed**. 102 late replies (find 1) |
| `74633463` | 12761 | `upgrade` | 4 | 10,510 | Passed |
| `68b027b0` | 12478 | `machines` | 4 | 22,054 | **Failed**. Three `72000` (find 2), and two late `40003` (find 3) |
| `68b027b0` | 3651 | `lone` | 4 | 20,212 | **Failed**. One query took 780 ms (find 4) |
| `454cccd2` | 19218 | `servers` | 8 | 51,699 | Passed |
| `e9480fa3` | 25308 | `server-zones` | 8 | 17,637 | Passed |
| `e9480fa3` | 12174 | `zones` | 5 | 9,114 | **Failed**. A node was unready for a minute (find 5) |
| `e9480fa3` | 3321 | `flood` | 8 | 2,153 | Passed |
| `e9480fa3` | 20132 | The loads `changes` and `rules` for 80 s, under `kill`, `pause`, `killall`, `partition`, `reshape` and `majority` | 5, beside `flood` | 4,100 | Passed |
| `e9480fa3` | 7907 | `upgrade` | 5 | 10,608 | Passed |

`servers` and `upgrade` were repeated on later commits once their cores were free. `first` and the whole of `changes` were not, so neither has passed with its deadlines.
The runs `later`, `hubs`, `bench`, `rollback`, `tables`, `grants`, `byhand`, `cursors`, `power`, `bucket`, `cold`, `mqtt`, the four starved ones and the scenarios were not made.
Some of these runs were made [after the last fixes](#after-the-last-fixes).

### Finds

1. **Starved nodes refuse late.** The promises allow that, and these runs say nothing about deadlines. Of the 100 late replies that a run lists, the harness itself had stalled during 87 in `servers`, 99 in `upgrade` and all in the other two.
   `changes` and `first` failed in the same seconds, on different cores. The `72000` and the `58000` of `upgrade` came when a node had stood still for over a second.
   The `58000` of `servers` came from two nodes that had just restarted. That fits the rule for a node that does not know a range, which takes a second's silence of the meta range for evidence.
2. **Young snapshots get `72000` after reboots**, as in the earlier releases. All three, and the six of a developer's run, fell in a fault that rebooted several nodes at once. Marks are not synced, so no voter can tell whether one had passed a write.
   The promises allow it and the judge does not, so `machines` keeps failing. The first check's `72000` after a plain pause did not come back.
3. **Racing upserts got `40003` after 2.13 and 2.16 s**, while two voters' syncs took 300 ms. That has the shape of the first check's third find.
4. **A query of the whole fleet waited for a server whose messages took 700 ms.** Such a read is heavy and so never hedged, which is a known issue. Its node logged 53 ms for closing, which is `heavyPark`, and 705 ms for the network.
5. **A merge kept a returned zone's node unready**, which is [a known issue](bugs/a-merge-kept-a-returned-node-unready.md). The range was ordered to move for a merge just as the zone came back, and got that zone's voter 60.3 s later. That is `HoldAfterOrder`. Twelve other ranges had theirs within 6 s.

### By hand

Feeds of rows, readings and texts, and refreshed views, were replayed and compared with their tables after each step. The steps were late, repeated, overwritten, backfilled and deleted readings, a reorder window, splits, roll-ups, retention, expiry of positions,
cascades, savepoints, `TRUNCATE`, `ALTER`, `RENAME`, limits to plants, grants, backup and restore, `shoal recover`, and a half-upgraded cluster. Each of 170 alarms came once, through ten kills and pauses of the node that refreshed them.

Constraints met `COPY`, import, restore, recovery and the upgrade. Up to seven sessions raced over unique values, checks and foreign keys, beside `REINDEX`, `TRUNCATE` and changes of type, and 3,400 snapshots were audited.
About 200 random schemas, with 150 statements each, were compared with PostgreSQL. No index missed a row, and no stored row broke a constraint. These smaller things were found. The first and fourth, and those of `ON CONFLICT` and `SET DEFAULT`, have since been fixed, which this check did not try again.

| Feature | Find |
| --- | --- |
| Feeds | After `ADD COLUMN`, an update that changes nothing shows as a change |
| Feeds | `shoal restore --table` ends the positions of the refreshed views over that table, with `72000` |
| Feeds | A position does not name its plants, so one that was given for other plants is taken |
| Views | The `42501` for a refreshed view says that it has no device key, even if it has one |
| Constraints | `ON CONFLICT` does not hold a proposed row to `CHECK` if that row conflicts. PostgreSQL refuses it |
| Constraints | A parent's key that changes to an equal value of another form, as from 1 to 1.0, sets off no `ON UPDATE` |
| Constraints | A deferred key with `SET DEFAULT` is checked at the commit, and in PostgreSQL at once |

The changed judges of feeds had a second reading. That of `changes` now excuses only a position's own error, and only after reboots, so it is stricter. That of `BenchmarkAlarms` excuses only a row that one commit replaces by one with another count.

### Wrong guesses

- `ReliesOn` spares mutations that have old values, and a parent's deletion relies on its snapshot. So a child that a mark had passed seemed able to outlive its parent after reboots. A load for just that found no orphan in ten faults: `expectVersions` drops those values before the commit.
- One audit counted an orphan. It had asked `k NOT IN (SELECT ...)`, which is true of a NULL when the parents' table is empty. With that mended, the same load met six such moments and no orphan.
- Tests by hand on the cores of a run starve it. With them, `servers` had a p99 of 1.8 s between faults, and took 17 minutes.

### After the last fixes

Another tester made these runs on `f4c77ac7`, two at a time, each with a fresh seed and six cores of its own. The test suite used the other cores and the same disk.

| Seed | Run | Answers | Result |
| --- | --- | --- | --- |
| 24495 | `power` | 10,012 | Passed |
| 27455 | `rollback` | 7,327 | Passed |
| 12045 | `first` | 117,729 | Passed |
| 27253 | `changes` | 13,888 | **Failed**. One `58000` after 2.85 s |
| 5447 | `tables` | 16,142 | Passed |
| 3536 | `hubs` | 63,620 | **Failed**. One commit of unknown outcome replied after 3.83 s, while the harness itself had stalled. It was not traced further. Its 28 faults took over 7 minutes, and the run was interrupted about when it gave its verdict, so its last audits may be incomplete |

- **A feed's call that waits can be refused late.** This one had a `wait` of at most 200 ms, and met the fault `chain`. Its node's other statements waited about 1.35 s for the clock, and then 1.5 s for a range.
  `Tails.poll` reads under a context of its own, so the 2 s start again. That cause is from the code and the node's log, and was not reproduced. It breaks the promise of refusals, and is a known issue, not fixed.
- **A reader who was limited to no plants got a wrong feed.** That was found by reading `f4c77ac7`, and shown by hand. An empty list gave the whole feed's tag, so the position outlived a wider limit, and the reader was told to remove a row that it never had.
  From a list of one plant it got `72000`, as it should. `5aca4385` fixes it and adds the case to the test. No run above has that commit.

## The first check of this release

It ended at `13cb4847`, with two runs at a time on four cores each. It lost no write and had no wrong answer either. Its second find has since been fixed.

### What it added to the promises

The list of [the last check](independent-check-0.5.0.md) stands. These promises are new or changed.

| Promise | Checked by | Shown to fail by |
| --- | --- | --- |
| A rolled-back machine loses no write, however long the other holder is silent. Its range refuses within 2 s meanwhile | The new fault `rollback`, for 14 s | Release 0.5.0 |
| Machines that reboot in turn, or all return, serve with no operator | `reboot`, `rebootall`, `powercut` | Not shown |
| After `shoal vouch`, or with `--trust-anchor`, a bare majority serves | The new faults `blackout` and `trustanchor` | Not shown |
| A silent voter is demoted, later reboots wait for nobody, and it gets its replicas back | The new fault `demotion` | Not shown |
| A post with a deadline that waited in a paused node undoes no `DELETE` | The new load `resends` | Hand-made answers, and posts without the header |
| A grant, a revocation and a bucket's name hold at once on every node | The load `grants` | Hand-made answers |
| A cluster goes from 0.5.0 one node at a time, back and forward, and is finalized with equal replicas | `release`, and 0.5.0's own scenario `upgrade` | Hand-made answers |
| Summaries, and writing segments again, change no answer | `sealed`, `erase`, `history` and `frozen`, also across an upgrade | Hand-made answers |
| The read path and the background jobs behave as before | Every run | |
| The error, `/ready` and the console name the missing node and the command; older clusters migrate before they serve; `shoal mqtt`, `import` and `restore` set deadlines | Not checked here | |

Compared with `9f7c1dcd`, the page of promises is weaker in two places, and both were decided beforehand. A rebooted bare majority waits without limit, where it waited 10 s.
And a voter that has stood still for a second may end a young snapshot (find 2). Its five assumptions are those of the review, and it has no other new exception.
The known issues do list wrong answers and kept data, which the round was meant to end. One of them, a `COPY` that is paused after its last check of the deadline, is an exception to the promise of deadlines.

### Every run that was begun

Each had a fresh seed, and a name is that of a standard run. `734ae6b5` and `32ac3fd0` are `09da2ead` and `ebad2e05` with the new faults and load, and the same store. The runs of `13cb4847` were made after the others had stopped changing the code.

| Commit | Seed | Run | Result |
| --- | --- | --- | --- |
| `7d53797a` | 12809 | `machines` | **Failed**. Six `72000` (find 1), and two late `40003` (find 3) |
| `7d53797a` | 20011 | `upgrade` | Passed |
| `734ae6b5` | 28350 | `rollback` | Passed. Its `rollback` was still too weak |
| `734ae6b5` | 18557 | `rollback` alone, against 0.5.0 | **Passed, and should not have**: see the wrong guesses |
| `734ae6b5` | 28768 | `resends` with no deadlines | **Failed**. As it should: deleted readings came back |
| `734ae6b5` | 20713 | `resends` with no deadlines | **Failed**. The same. It was queued twice by mistake |
| `734ae6b5` | 27059 | `rollback` on five nodes | Passed. Its `rollback` was still too weak |
| `734ae6b5` | 10352 | `power` | Passed |
| `32ac3fd0` | 18366 | `rollback` alone, against 0.5.0 | **Failed**. As it should: 1,096 violations, with lost writes and answers without a majority |
| `32ac3fd0` | 28992 | Upgrade with reboots | Passed |
| `32ac3fd0` | 23879 | `rollback` | Passed |
| `32ac3fd0` | 7608 | `later` | Passed |
| `32ac3fd0` | 27697 | Upgrade with history, and `wipe` | **Failed**. By my mistake: see the wrong guesses |
| `fe2fa9a6` | 30565 | Stalled disks, against 0.5.0 | **Failed**. One `40003` after 2.2 s (find 3) |
| `fe2fa9a6` | 8261 | 0.5.0's scenario `upgrade` | Passed |
| `fe2fa9a6` | 1550 | Upgrade with history | Passed |
| `fe2fa9a6` | 16193 | Stalled disks | Passed |
| `fe2fa9a6` | 4222 | `zones` | Passed |
| `fe2fa9a6` | 15129 | `first` | **Failed**. One `40003` after 2.85 s (find 3) |
| `fe2fa9a6` | 23336 | `bench` | Passed |
| `fe2fa9a6` | 10430 | `byhand` | Passed |
| `d1a65663` | 15721 | `rollback` on five nodes | Passed |
| `d1a65663` | 14567 | `bucket` | Passed |
| `d1a65663` | 7081 | `relayed` | **Failed**. One `72000` after a pause (find 2) |
| `d1a65663` | 14805 | `tables` | Passed |
| `d1a65663` | 1018 | `cursors` | Passed |
| `13cb4847` | 15961 | `upgrade` | Passed |
| `13cb4847` | 3753 | `machines` | **Failed**. Nine `72000` (find 1) |
| `13cb4847` | 14456 | `rollback` | Passed |
| `13cb4847` | 6817 | Upgrade with history | Passed. Segments of format 2 appeared after finalizing; whether old ones were written again was not told apart |
| `13cb4847` | 2173 | `power` | Passed |
| `13cb4847` | 32969 | `first` | **Failed**. Two `72000` after pauses, in `chain` and `majority` (find 2) |
| `13cb4847` | 2528 | `grants` | Passed |

| Other run | Nodes, time | Faults | Loads |
| --- | --- | --- | --- |
| `rollback` on five nodes | 5, 3 min | Those of `rollback`, with `churn` for `reshape` | Its own, `erase`, `late` |
| `rollback` alone | 3, 20 s | `rollback` | `upsert` |
| `resends` with no deadlines | 3, 20 s | `pause` | `resends`, built with another name for the header |
| Stalled disks | 5, 2 min | `stall`, `reshape` | `upsert`, `bank` |
| Upgrade with reboots | 3, 3 min | `release`, `reboot`, `rebootall`, `olddisk`, `pause`, `churn`, `ownreplicas` | `upsert`, `erase`, `sealed`, `late`, `catalog`, `tickets` |
| Upgrade with history | 5, 3 min, `SHOAL_SEAL_SOON` | `release`, `kill`, `olddisk`, `churn`, `ownreplicas` | `erase`, `fixes`, `late`, `sealed`, `frozen`, `history` |

The runs `hubs`, `lone`, `cold`, `mqtt`, `flood`, the four starved ones and this release's scenarios were not made.

### Finds

1. **Young snapshots get `72000` after reboots.** That is a known issue, and failed `machines` in both earlier releases. The promises allow it and the judge does not. The judge was left alone.
2. **They now also get it after a plain pause.** Two voters were stopped for 7 s by `SIGSTOP`, and nothing restarted, though the error says so. It failed `relayed` and `first`, which 0.5.0 passed. `readTimer` doubts its memory after any gap of a second, and only the life is spared if `SIGCONT` ended that.
   It is the stated price of not trusting restored memory. But the assumptions already leave out images of a stopped process, so `SIGCONT` could spare the marks too. That was not tried.
3. **Racing writes get `40003` after 2.2 to 2.9 s**, while two voters' syncs are slow or their node loses packets. Release 0.5.0 gave the same refusal under slow syncs. A write that meets a rival at an age of 1.45 s counts as one of many steps, whatever took that time:
   in run 15129 it had waited 1 s for the clock and 0.6 s for the network. That cause is from reading the code and the node's log. The known issue has the mechanism, but speaks only of time lost to other writers.

### Wrong guesses

- The first `rollback` passed on 0.5.0, which is known to lose writes. A copied folder has new inodes, so the node saw that it was a copy, as it would not with a real image. It now starts with `--trust-files`. A fault proves nothing until a broken build has failed it.
- `wipe` beside `release` leaves a dead member of the older release. Finalizing is then refused, as documented, and the judge takes that for a violation. The run was repeated with `olddisk`.

### The second reading of the merged harness

Every line of `9f7c1dcd`'s `checker/` outside its tests was compared with the merged packages, by its tokens, without the names of packages and the case of names. The 550 lines that had no twin, and their replacements, were read,
as were the changes to the scenarios' nodes, faults, replies, verdicts and benchmark, and the simulation's check. They agree with [the inventory](one-harness.md): no load, fault, judge or limit is gone or looser.
The standard runs have the same flags. Outside tests, `go list -deps` shows only `tools/bench/client` and `tools/client/trust`, which import nothing of the store.

`TestACopyThatMissedASplitBringsBackThePiecesThatAreGone` now vouches for a rebooted node. Its assertions are the same, and the wait that it ends is the rule's.
