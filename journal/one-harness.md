# One harness

## The problem

Two harnesses broke real processes. `checker/` was a module of its own, with 8,559 lines outside tests in one package. `internal/tools/torture` had 5,311, and
imported the store: `server/node`, `system/fault`, `system/wait`, and through `tools/local`, `tools/bench` and `tools/client` also the catalog, the backend's contract and `sql/auth`.
Each had its own way to start, signal and restart a node, to copy, empty and damage a folder, to write a faults file, to count, and to decide serializability. The simulation had a third check of that.

## Options

| Option | Result |
| --- | --- |
| Run the checker's loads in the scenarios' laps | Not built. Its loads last a whole run and are audited at its end, and its judges of outages need one fault at a time. Laps would change the timing of nearly all of them |
| One judge of replies | Not built. The scenarios allow 2 s for a refusal and 10 s of silence, under a limit that tests multiply. The checker allows 2.1 s and 5 s, 45 s for patient clients, and has a list of errors for each request. One judge would loosen one side or fail the other for no fault of the store |
| Keep `tools/local` as the runner | It imports the store, and starts another release with this one's keys and flags |
| Found the cluster by `shoal init` and `shoal node` | It repeats `tools/local`'s layout |
| Run `shoal local`, and take its nodes over | Chosen. Each node needs its own faults file, so each restarts once. Restarting all at once cost 1.7 s in elections, so they restart in turn, as the checker's did |
| The password's forms in a package that both sides import | It would be code of the store in the harness. `bench/client` takes a function for it from the command line's package, and `client/trust` has the rules for TLS |

So there is one runner, one set of means for faults, one record and one check of order, under two drivers: scenarios and mixes.
The checker's package was cut by a throwaway program that used `go/types` to move declarations, export what crossed a border, and turn methods on another package's types into functions. No load's logic was retyped.

## Numbers, and a wrong guess

The review expected up to 1,853 lines to go. That counted whole files, most of which are loads, schedules and judges that had no twin. The twins were about 700 lines by estimate, and the shared
packages need more than that, since the runner now does from outside what `tools/local` and `tools/bench` did by import. Outside tests there were 13,870 lines, and there are about 14,860, of which 206 are
helpers for tests. Without imports, comments and blank lines it is 11,001 and 11,364. **The merge removed second mechanisms, and no lines.**

On four cores, short mixes passed with power cuts, an upgrade from 0.5.0, a silent bucket beside MQTT and the benchmark, and lost zones. One of fifteen kinds of fault failed: under `stallboot`
the load `bank` got a `72000` that promise 2 allows beside a reboot, and that the checker has always counted. That judge was left as it was.
The run `flood` fails with `crowded-out`, for single inserts in transactions: 20 times, 8 times under the old checker, and twice with 0.5.0, in one run each on a busy machine.
The scenarios' tests took 273 s before and 261 s after, in one run each. The checker's took 0.3 s, and still do.
No fault needed a new expectation for the wait of a rebooted majority, or for demotion: each brings every machine back before it judges recovery.

## Inventory

It was taken from the commit before the merge. The tables from "The checker's loads" on were made by a script that searched both trees.

### Mechanisms

| Mechanism | The checker's | The scenarios' | Now | What differs |
| --- | --- | --- | --- | --- |
| Starting a cluster | `run` | `tools/local` in the process | `runner.Start` | A scenario's nodes restart once, in turn, before any load. They have the scenario's flags from their first start, through the environment. Scenarios now heed `shoal local`'s variables, such as `SHOAL_MEMORY_PER_NODE` |
| Taking over a cluster, and its three guards | `cluster.go` | | `runner.Open`, `Adopt` | Nothing. The guards have a test now |
| The guard against a shared network | `network.go`, `bucket.go`, `mqtt.go` | | `runner.CheckIsolated` | The bucket, the broker and disk images get the whole guard |
| Children and logs | `child.go` | `tools/local` | `runner.Spawn` | A node has one log, in `logs/`. Other files begin with `torture-` |
| Commands | `shoal`, 2 min | `command`, 90 s | `runner.Command` | Each keeps its limit |
| Readiness | `ready`, 5 s | `local.AwaitReady`, 2 s a try | `runner.Ready`, `AwaitReady` | Each keeps its limits. A mix no longer reuses the connection |
| Retrying, every 100 ms | `retry`, 1 min | `eventually`, 90 s | `runner.Retry` | Each keeps its limit |
| The benchmark | `bench.go`, a process | `bench.Run` in the process | `runner.StartBench` | Same settings, as flags. It must also give a report |
| `shoal.ranges` | `layout` | `ranges` | `runner.ParseRanges` | No attempt to read `start_key` as hex, which no supported release prints |
| A backup's new node | `backup.go` | `startArena` | `runner.Start` | A mix's takes free ports |
| Signals | `signal`: waits for every thread, 1 min; a fault does not count past 10 s | `kill`, `terminate` (90 s), `pause` (slept 20 ms) | `faults.Signal` | A scenario's pause waits for every thread too, and any signal that is not obeyed in 90 s is a violation. A mix's 10 s are for all victims together |
| Who was paused | `pauses` | `spell` | `faults.Spell` | Nothing |
| Lost shared memory | Files in `/proc/PID/maps` | `node.LoseMemory` | `FindMemory`, `LoseMemory` | It remembers earlier processes' files. A scenario fails if none was lost |
| Empty and old folders | Emptied in place, `cp -a` | Replaced, `os.CopyFS` | `EmptyDisk`, `CopyDisk`, `RestoreDisk` | The checker's way, which keeps the folder's inode and the files' times |
| Damage | One bit, in one of five globs | One byte, in any file | `Damage` | Each keeps its files and its bits |
| A lost anchor; `prlimit` | `limitFiles` | `loseAnchor` | `faults/disk.go` | Nothing |
| Faults files | `planned`, one plan | `suffer`, a sum | `faults/effects.go` | The sum. No mix overlaps two on a node |
| Own replicas | `replicas.go`, 1 min | `replicas.go`, 90 s | `FromOwnReplicas` | Each keeps its limit |
| Firewall; power cuts | `network.go`; `power.go`, `run` | | `faults/firewall.go`, `faults/power.go` | `DISKS=1` is `--disks`. Each disk is checked before any is stopped, as before |
| Counts and violations | `history.go` | `tally`, `kinds` | `record.Record` | Nothing: 200 of a kind are printed for a mix, and 3 for a lap |
| Outcomes | `outcome` | `history.Outcome` | `record.Outcome` | Each driver keeps its own list of errors that count as refusals |
| Serializability | `check.go` | `history/precedence.go` | `record.CheckOrder` | The checker's search, which reports every anomaly. `tests/sim` uses it too |
| Lost, doubled and partial writes of lists | | `history/history.go` | `record/lists.go` | Nothing |
| The standard runs | `standard` | | `scripts/check-promises` | Same runs and flags. The harness is the program under test, and not a second one |

### Limits

Every literal duration in both trees was compared. Four have gone: a poll of the benchmark's log (200 ms), one of the two pauses between retries (100 ms), the sleep after a pause (20 ms), and the default
retention (15 min), which is in `cli/torture.go` with the other defaults. Three are new: polls of 10 and 25 ms, and 2 s for a try of `/ready`, the last two as in `tools/local`.

| Limit | Value | Is in |
| --- | --- | --- |
| A mix's refusal; grace at an outage's start; a query beside one troubled node | 2.1 s; 500 ms; 500 ms | `mix/history/check.go` |
| Its silence; that of a patient client; recovery | 5 s; 45 s; 1 min | `mix/traffic` |
| Rest between faults; an outage; obeying; a storm; a long absence; a silent bucket's refusal | 2 s; 6 s; 10 s; 12 s; 30 s; 6 s | `mix/nemesis` |
| Too few answers or writes, too many errors, a fault that never counted; a load's needs | 10 of a kind, 3 a stream, a tenth | `mix/history/verdict.go`; `mix/traffic/work.go` |
| A scenario's refusal; silence; recovery; a snapshot; the clock; a lap; a ping | 2 s; 5 times that; 90 s; 30 s; 100 ms; 20 s; 250 ms | Where they were |

### The scenarios' loads and faults

All stayed in their files.

- Scenarios: `kill-all`, `reboots`, `lost-majority`, `old-disk`, `old-volume`, `empty-disk`, `catch-up`, `overload`, `wall-clock`, `backup`, `upgrade`, `minority`, `hubs`, `standing`, `repair`, `random`, and a cluster that already runs.
- Random faults, with their weights: kill and pause (4); isolate and one-way cut (3); partition, slow network, slow disk, wrong clock and old disk (2); terminate, full disk, damaged disk, empty disk, lost majority and kill all (1). Also drains, a changing lead, and constant reshaping.
- Clients, in `startClients`: gateways, marks, reads, the clock, expiring and fleeting readings, the roll-up, bulk writes, backlogs, the archive, columns, the logs, the wanderer, serials, revisions, surveys, crowds and a held snapshot. Also the benchmark.
- Stories: rows, readings, a user, a token, quality, overlap, retention, a late commit, rivals and a lock.

### The checker's loads

Paths are under `mix/`. The base load went from `load.go` to `traffic/load.go`.

| Load | Was in | Is in |
| --- | --- | --- |
| `bank` | `rows.go` | `loads/rows.go` |
| `upsert` | `rows.go` | `loads/rows.go` |
| `rekey` | `rows.go` | `loads/rows.go` |
| `bulk` | `rows.go` | `loads/rows.go` |
| `births` | `readings.go` | `loads/readings.go` |
| `ddl` | `ddl.go` | `loads/ddl.go` |
| `history` | `readings.go` | `loads/readings.go` |
| `expiry` | `readings.go` | `loads/readings.go` |
| `rejects` | `readings.go` | `loads/readings.go` |
| `hot` | `work.go` | `loads/loads.go` |
| `backup` | `backup.go` | `loads/backup.go` |
| `fixes` | `fixes.go` | `loads/fixes.go` |
| `catalog` | `catalog.go` | `loads/catalog.go` |
| `access` | `catalog.go` | `loads/catalog.go` |
| `pages` | `streams.go` | `loads/pages.go` |
| `hold` | `streams.go` | `loads/snapshots.go` |
| `doomed` | `streams.go` | `loads/snapshots.go` |
| `sparse` | `senders.go` | `loads/senders.go` |
| `tickets` | `senders.go` | `loads/senders.go` |
| `bench` | `bench.go` | `loads/bench.go` |
| `backlog` | `senders.go` | `loads/senders.go` |
| `scripts` | `senders.go` | `loads/senders.go` |
| `clock` | `senders.go` | `loads/senders.go` |
| `serials` | `senders.go` | `loads/senders.go` |
| `late` | `late.go` | `loads/late.go` |
| `frozen` | `late.go` | `loads/late.go` |
| `sealed` | `late.go` | `loads/late.go` |
| `reorder` | `late.go` | `loads/late.go` |
| `locks` | `locks.go` | `loads/locks.go` |
| `plants` | `locks.go` | `loads/locks.go` |
| `increments` | `backup.go` | `loads/backup.go` |
| `undo` | `undo.go` | `loads/undo.go` |
| `rollups` | `rollups.go` | `loads/rollups.go` |
| `renames` | `renames.go` | `loads/renames.go` |
| `copies` | `copies.go` | `loads/copies.go` |
| `instants` | `instants.go` | `loads/instants.go` |
| `ingest` | `ingest.go` | `loads/ingest.go` |
| `cancels` | `cancels.go` | `loads/cancels.go` |
| `cursors` | `cursors.go` | `loads/cursors.go` |
| `local` | `local.go` | `loads/local.go` |
| `unblocked` | `unblocked.go` | `loads/unblocked.go` |
| `additions` | `flood.go` | `loads/additions.go` |
| `unheld` | `unheld.go` | `loads/unheld.go` |
| `relayed` | `relayed.go` | `loads/relayed.go` |
| `erase` | `erase.go` | `loads/erase.go` |
| `mqtt` | `mqtt.go` | `loads/mqtt.go` |
| `cold` | `coldbucket.go` | `loads/cold.go` |

### The checker's faults

All 45 are still drawn by `strike`, in `mix/nemesis/faults.go`: `kill`, `pause`, `wipe`, `olddisk`, `reshape`, `majority`, `killall`, `rolling`, `drain`, `oldvolume`, `damage`, `longdown`, `partition`, `oneway`, `lossy`, `cutmajority`, `amnesia`, `chain`, `storm`, `churn`, `hubs`, `naps`, `stutter`, `keepers`, `slownet`, `slowdisk`, `fulldisk`, `wallclock`, `reboot`, `rebootall`, `stall`, `stallboot`, `flicker`, `zone`, `byhand`, `nocopy`, `lone`, `flood`, `ownreplicas`, `powercut`, `nobucket`, `coldbucket`, `release`, `baddisk`, `zombie`. Their steps:

| Step | Was in | Is in |
| --- | --- | --- |
| `noBucket` | `bucket.go` | `nemesis/bucket.go` |
| `byHand`, `reshapeOnce` | `byhand.go` | `nemesis/byhand.go` |
| `coldBucket`, `withoutBucket` | `coldbucket.go` | `nemesis/coldbucket.go` |
| `inject`, `strike`, `withCopy`, `down`, `healthy` | `faults.go` | `nemesis/faults.go` |
| `admin`, `layout`, `split`, `reshape`, `locate`, `aim`, `holder` | `faults.go` | `nemesis/ranges.go` |
| `majority` | `faults.go` | `nemesis/majority.go` |
| `flood` | `flood.go` | `nemesis/flood.go` |
| `lone` | `lone.go` | `nemesis/lone.go` |
| `reboot`, `rebootWith`, `flicker`, `machine` | `machines.go` | `nemesis/machines.go` |
| `partition` | `network.go` | `nemesis/network.go` |
| `noCopy` | `nocopy.go` | `nemesis/nocopy.go` |
| `powerCut` | `power.go` | `nemesis/machines.go` |
| `rolling`, `drain`, `damage`, `longDown`, `amnesia`, `chain`, `storm` | `scenarios.go` | `nemesis/scenarios.go` |
| `countEvents` | `scenarios.go` | `nemesis/logs.go` |
| `those` | `trouble.go` | `nemesis/ranges.go` |
| `hubs`, `stutter`, `zombie`, `inside` | `trouble.go` | `nemesis/trouble.go` |
| `keepers` | `trouble.go` | `nemesis/majority.go` |
| `keepEvidence` | `trouble.go` | `nemesis/logs.go` |
| `release`, `restartAs`, `finalize` | `upgrade.go` | `nemesis/upgrade.go` |

### The checker's judges

The counts are of the places that name the kind to `violate`, `checkCode` or `fail`. The last column lists the tests that name it.

| Violation | Places before | After | Is in | Tests |
| --- | --- | --- | --- | --- |
| `access` | 2 | 2 | `loads/catalog.go` | `loads/loads_test.go` |
| `answered` | 2 | 2 | `history/check.go` | `e2e_test.go`, `history/check_test.go`, `history/cursors_test.go`, `history/outages_test.go`, `loads/answers_test.go` |
| `audit` | 10 | 10 | `history/check.go`, `loads/erase.go`, `loads/fixes.go`, `loads/late.go`, `loads/mqtt.go`, `loads/senders.go`, `mix.go`, `traffic/load.go` | `history/check_test.go` |
| `backup` | 1 | 1 | `loads/backup.go` | `history/outages_test.go` |
| `bank` | 3 | 3 | `loads/rows.go` | `loads/rows_test.go` |
| `bench` | 1 | 1 | `loads/bench.go` | none |
| `blocked` | 1 | 1 | `loads/unblocked.go` | `loads/unblocked_test.go` |
| `catalog` | 1 | 1 | `loads/catalog.go` | `loads/answers_test.go` |
| `claim` | 2 | 2 | `loads/rows.go` | `loads/loads_test.go` |
| `cold` | 1 | 1 | `loads/cold.go` | `loads/loads_test.go` |
| `copy` | 1 | 1 | `loads/copies.go` | `loads/tables_test.go` |
| `correction` | 5 | 5 | `loads/fixes.go` | `loads/answers_test.go` |
| `counter` | 4 | 4 | `loads/rows.go` | `loads/rows_test.go` |
| `crash` | 3 | 3 | `loads/mqtt.go`, `nemesis/faults.go`, `nemesis/logs.go` | `nemesis/logs_test.go` |
| `crowded-out` | 1 | 1 | `loads/additions.go` | `loads/additions_test.go` |
| `cut` | 1 | 1 | `loads/local.go` | `loads/local_test.go` |
| `ddl` | 3 | 3 | `loads/ddl.go` | `loads/rows_test.go` |
| `diverged` | 1 | 1 | `nemesis/logs.go` | `nemesis/logs_test.go` |
| `drain` | 2 | 2 | `nemesis/scenarios.go` | none |
| `erased` | 3 | 3 | `loads/erase.go` | `loads/erase_test.go` |
| `expiry` | 1 | 1 | `loads/readings.go` | `loads/rows_test.go` |
| `fork` | 1 | 1 | `record/order.go` | `history/check_test.go` |
| `future` | 1 | 1 | `history/check.go` | `history/check_test.go` |
| `ghost` | 6 | 6 | `loads/catalog.go`, `loads/ddl.go`, `loads/fixes.go`, `loads/rows.go`, `loads/senders.go`, `loads/unblocked.go` | `loads/tables_test.go`, `loads/unblocked_test.go`, `loads/rows_test.go` |
| `hang` | 1 | 1 | `history/check.go` | `history/check_test.go`, `history/cursors_test.go`, `history/outages_test.go` |
| `history` | 1 | 1 | `loads/readings.go` | `loads/rows_test.go` |
| `incomplete` | 1 | 1 | `nemesis/byhand.go` | none |
| `ingest` | 1 | 1 | `loads/ingest.go` | `loads/tables_test.go` |
| `late` | 1 | 1 | `loads/late.go` | `loads/loads_test.go` |
| `locks` | 1 | 1 | `loads/locks.go` | `loads/loads_test.go` |
| `lost` | 2 | 2 | `loads/mqtt.go`, `loads/rows.go` | `loads/loads_test.go`, `loads/rows_test.go` |
| `no-bucket` | 3 | 3 | `nemesis/coldbucket.go` | `nemesis/coldbucket_test.go` |
| `no-copy` | 3 | 3 | `nemesis/nocopy.go` | `nemesis/nocopy_test.go` |
| `now-fixed` | 1 | 1 | `loads/instants.go` | `loads/tables_test.go` |
| `now-off` | 1 | 1 | `loads/instants.go` | `loads/tables_test.go` |
| `partial` | 6 | 6 | `history/check.go`, `history/cursors.go`, `loads/pages.go`, `loads/readings.go`, `loads/rows.go` | `history/check_test.go`, `history/cursors_test.go`, `loads/answers_test.go`, `loads/rows_test.go` |
| `plants` | 1 | 1 | `loads/locks.go` | `loads/loads_test.go` |
| `prefix` | 4 | 4 | `history/check.go`, `history/cursors.go`, `loads/readings.go`, `loads/senders.go` | `history/check_test.go`, `history/cursors_test.go`, `loads/answers_test.go`, `loads/rows_test.go` |
| `published` | 1 | 1 | `loads/mqtt.go` | `loads/mqtt_test.go` |
| `ready` | 1 | 1 | `nemesis/majority.go` | `nemesis/majority_test.go` |
| `recovery` | 6 | 6 | `loads/mqtt.go`, `nemesis/coldbucket.go`, `nemesis/faults.go`, `nemesis/scenarios.go` | none |
| `rejected` | 11 | 11 | `loads/erase.go`, `loads/fixes.go`, `loads/late.go`, `loads/mqtt.go`, `loads/readings.go`, `loads/senders.go`, `traffic/load.go` | `loads/loads_test.go` |
| `rejects` | 2 | 2 | `loads/readings.go` | `loads/rows_test.go` |
| `rekey` | 1 | 1 | `loads/rows.go` | `loads/loads_test.go` |
| `rename` | 3 | 3 | `loads/renames.go` | `loads/tables_test.go` |
| `reorder` | 2 | 2 | `loads/late.go` | `loads/loads_test.go` |
| `rollup-life` | 2 | 2 | `loads/rollups.go` | `loads/tables_test.go` |
| `rows` | 4 | 4 | `history/check.go`, `loads/pages.go`, `traffic/load.go` | `history/check_test.go`, `loads/answers_test.go` |
| `scattered` | 1 | 1 | `loads/local.go` | `loads/local_test.go` |
| `script` | 2 | 2 | `loads/senders.go` | `loads/loads_test.go` |
| `serial` | 1 | 1 | `loads/senders.go` | `history/check_test.go`, `loads/loads_test.go` |
| `silent` | 1 | 1 | `traffic/work.go` | `loads/answers_test.go` |
| `slow-bucket` | 1 | 1 | `nemesis/coldbucket.go` | `nemesis/coldbucket_test.go` |
| `snapshot` | 2 | 2 | `loads/snapshots.go` | `loads/answers_test.go` |
| `sparse` | 2 | 2 | `loads/senders.go` | `loads/answers_test.go` |
| `stale` | 5 | 5 | `loads/readings.go`, `loads/relayed.go`, `loads/rows.go`, `loads/senders.go` | `e2e_test.go`, `history/check_test.go`, `loads/answers_test.go`, `loads/relayed_test.go`, `loads/rows_test.go` |
| `stalled` | 1 | 1 | `history/check.go` | `history/lone_test.go` |
| `torn` | 9 | 9 | `history/check.go`, `loads/cancels.go`, `loads/pages.go`, `loads/relayed.go`, `loads/rows.go`, `loads/senders.go` | `history/check_test.go`, `loads/answers_test.go`, `loads/relayed_test.go`, `loads/tables_test.go`, `loads/rows_test.go` |
| `total` | 1 | 1 | `history/check.go` | `history/check_test.go` |
| `unavailable` | 2 | 2 | `history/check.go` | `history/cursors_test.go`, `loads/answers_test.go`, `loads/rows_test.go` |
| `unclear` | 1 | 1 | `history/check.go` | `history/check_test.go`, `history/cursors_test.go`, `loads/answers_test.go` |
| `undo` | 1 | 1 | `loads/undo.go` | `loads/tables_test.go` |
| `undocumented` | 3 | 3 | `history/replies.go`, `traffic/load.go`, `traffic/work.go` | `loads/tables_test.go`, `loads/rows_test.go`, `traffic/requests_test.go` |
| `unheld` | 2 | 2 | `loads/unheld.go` | `loads/unheld_test.go` |
| `unlogged` | 1 | 1 | `loads/locks.go` | `loads/loads_test.go` |
| `unstopped` | 1 | 1 | `loads/cancels.go` | `loads/tables_test.go` |
| `update` | 1 | 1 | `traffic/load.go` | `loads/additions_test.go` |
| `upgrade` | 4 | 4 | `nemesis/upgrade.go` | `nemesis/upgrade_test.go` |
| `stale`, `future`, `order`, `backwards`, `fork` of the whole history | `check.go` | | `record/order.go` | `history/check_test.go` |
| `slow`, `slow-backlog`, `slow-script` | `work.go` | | `traffic/work.go` | `loads/rows_test.go`, `loads/answers_test.go` |
| `bystander`, `bystander-join` | `check.go` | | `history/check.go` | `history/cursors_test.go`, `history/outages_test.go`, `loads/answers_test.go` |

### The scenarios' judges

Every file stayed where it was. The counts are of the calls of `violated`.

| File | Before | After |
| --- | --- | --- |
| `archive.go` | 3 | 3 |
| `backlog.go` | 2 | 2 |
| `bulk.go` | 3 | 3 |
| `expiry.go` | 1 | 1 |
| `fleeting.go` | 2 | 2 |
| `gateway.go` | 3 | 3 |
| `logs.go` | 2 | 2 |
| `marks.go` | 4 | 4 |
| `node.go` | 4 | 4 |
| `random.go` | 2 | 2 |
| `reader.go` | 3 | 3 |
| `reboots.go` | 1 | 1 |
| `replicas.go` | 1 | 1 |
| `revise.go` | 2 | 2 |
| `rollup.go` | 2 | 2 |
| `scenarios.go` | 3 | 3 |
| `serials.go` | 1 | 1 |
| `session.go` | 7 | 7 |
| `stories.go` | 4 | 4 |
| `survey.go` | 1 | 1 |
| `verdict.go` | 8 | 8 |
| `wanderer.go` | 2 | 2 |

### Tests

| Test | Was in | Is in |
| --- | --- | --- |
| `TestHistories` | `checker/check_test.go` | `history/check_test.go` |
| `TestEmptyRunFails` | `checker/check_test.go` | `history/check_test.go` |
| `TestAReadOfASilentBucketMustBeRefusedInTime` | `checker/coldbucket_test.go` | `nemesis/coldbucket_test.go` |
| `TestEachStepOfACursorIsJudgedByItsOwnTimes` | `checker/cursors_test.go` | `history/cursors_test.go` |
| `TestNoCursorMayBeDeclaredWithoutTheClock` | `checker/cursors_test.go` | `history/cursors_test.go` |
| `TestACursorIsJudgedOnEveryLineThatAnOutageReaches` | `checker/cursors_test.go` | `history/cursors_test.go` |
| `TestNoRowsFollowAShortFetch` | `checker/cursors_test.go` | `history/cursors_test.go` |
| `TestTheRowsOfACursorThatFailedAreJudged` | `checker/cursors_test.go` | `history/cursors_test.go` |
| `TestACursorOnASoundLineMayNotBeRefused` | `checker/cursors_test.go` | `history/cursors_test.go` |
| `TestPostgres` | `checker/e2e_test.go` | `e2e_test.go` |
| `TestADeletionMustRemoveExactlyItsReadings` | `checker/erase_test.go` | `loads/erase_test.go` |
| `TestAFloodOfQueriesMayGetNoAdditionRefused` | `checker/flood_test.go` | `loads/additions_test.go` |
| `TestALoadFailsOnAWrongReplyAndOnlyThen` | `checker/loads_test.go` | `loads/loads_test.go` |
| `TestNoRangeMayStartInsideADevice` | `checker/local_test.go` | `loads/local_test.go` |
| `TestADevicesJoinMustRunAtOneRange` | `checker/local_test.go` | `loads/local_test.go` |
| `TestNoQueryMayWaitForOneTroubledNode` | `checker/lone_test.go` | `history/lone_test.go` |
| `TestRetryAfter` | `checker/more_test.go` | `traffic/requests_test.go` |
| `TestStarvedExcusesOnlyTime` | `checker/more_test.go` | `history/outages_test.go` |
| `TestLaterLoads` | `checker/more_test.go` | `loads/answers_test.go` |
| `TestOnlyQueriesWithKeysInALostRangeAreExcused` | `checker/more_test.go` | `nemesis/majority_test.go` |
| `TestARangeThatMovesOntoTheVictimsLaterExcusesNothing` | `checker/more_test.go` | `nemesis/majority_test.go` |
| `TestACrossedLineExcusesNoQueryOfOneDevice` | `checker/more_test.go` | `history/outages_test.go` |
| `TestABackupMayOutlastAnOutageButNotEndWithinIt` | `checker/more_test.go` | `history/outages_test.go` |
| `TestPublishedMessagesMustBeAWholePrefix` | `checker/mqtt_test.go` | `loads/mqtt_test.go` |
| `TestHistoryWithNoCopyMustBeWholeOrRefused` | `checker/nocopy_test.go` | `nemesis/nocopy_test.go` |
| `TestNoPowerIsCutUnderAFolderThatIsNoImage` | `checker/power_test.go` | `faults/power_test.go` |
| `TestARelayedCommitMustBeWholeAndFresh` | `checker/relayed_test.go` | `loads/relayed_test.go` |
| `TestACommitCountsAsRelayedOnlyIfItsNodeAskedNoReplica` | `checker/relayed_test.go` | `loads/relayed_test.go` |
| `TestChecksOfTablesAndStatements` | `checker/tables_test.go` | `loads/tables_test.go` |
| `TestAReshapingMustBeComplete` | `checker/tables_test.go` | `nemesis/byhand_test.go` |
| `TestAnOpenTransactionMustNeitherShowNorBlock` | `checker/unblocked_test.go` | `loads/unblocked_test.go` |
| `TestWhatARollupCannotHoldMustBeRefusedByName` | `checker/unheld_test.go` | `loads/unheld_test.go` |
| `TestANodeWithNoMajorityMustNotBeReady` | `checker/unready_test.go` | `nemesis/majority_test.go` |
| `TestAnUpgradeIsFinalOnlyWithoutTheOlderRelease` | `checker/upgrade_test.go` | `nemesis/upgrade_test.go` |
| `TestWork` | `checker/work_test.go` | `loads/rows_test.go` |
| `TestANodeThatEndsIsAViolationUnlessTheRunWasInterrupted` | `arena_test.go` | `arena_test.go` |
| `TestCheck` | `history/history_test.go` | `record/lists_test.go` |
| `TestOnlyStatesThatAReadMaySeeExplainItsAnswer` | `model/model_test.go` | `model/model_test.go` |
| `TestAuditNamesTheReplicaThatDiffers` | `replicas_test.go` | `replicas_test.go` |
| `TestOnlyARequestsOwnLimitCountsAsSilence` | `session_test.go` | `session_test.go` |
| `TestOnlyASnapshotThatHasHadItsTimeMayBeLost` | `session_test.go` | `session_test.go` |
| `TestATokenMayVanishUnderADropOnlyAfterAnotherWasInDoubt` | `stories_test.go` | `stories_test.go` |
| `TestPromisesHold` | `torture_test.go` | `torture_test.go` |
| `TestPromisesHoldWithHistoryInABucketThatFails` | `torture_test.go` | `torture_test.go` |

## The rules in detail, as of 0.6.0

### shoal torture

| Scenario | Does, under load |
| --- | --- |
| `kill-all` | Kills one node, then all, and restarts only a majority |
| `reboots` | Kills each node in turn and takes its `/dev/shm`, then all, and then restarts only a majority, which must refuse until `shoal vouch` |
| `lost-majority` | Pauses, then kills, two voters of one range |
| `old-disk` | A and B commit while C is cut off; A goes down; B returns from an older copy. Nothing may be served until A returns |
| `old-volume` | The same, with no sync marker, and a copy that only C's memory of B can expose |
| `empty-disk` | Empties each node's folder in turn |
| `catch-up` | A voter returns over a slow network, and another loses its disk as soon as the first has helped it to commit |
| `overload` | Floods three one-core nodes. They may refuse, but must answer rightly and recover |
| `wall-clock` | Steps each node's clock a day forward and back, then restarts one that is cut off and has a wrong clock |
| `backup` | Backs up while ranges change and readings are corrected, and restores into a smaller cluster |
| `upgrade` | Restarts each node in turn with the program of `--upgrade-to`, goes back, upgrades again and finalizes |
| `minority` | One fault at a time, drains included. Only the troubled node may refuse |
| `hubs` | The same on 19 nodes, where each fault strikes a server while tables, users and tokens change |
| `standing` | The same, with [standing copies](../docs/internals/servers.md#standing-copies) |
| `random` | Up to three faults at once, from 20 ms to 4 s long |
| `repair` | `random`, with nodes declared dead after 1 s |
