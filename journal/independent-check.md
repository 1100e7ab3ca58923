# An independent check of the promises

`shoal bench` and `shoal torture` were written from the promises and the user documents, without reading the
store's code. They reach it only through SQL, HTTP and the command line.

## What is promised

The list is from the README, and from `promises`, `writing`, `sql`, `operations`, `deploy`, `clock` and `routing` in `docs/`.

| # | Promise | Checked by |
| --- | --- | --- |
| 1 | An acknowledged write survives any minority's faults, and a crash of all nodes | The record, after each lap and in all later ones; the benchmark's audit |
| 2 | It is synced, so a power cut does not lose it | The same, on separate machines |
| 3 | A restarted majority serves with no operator, and lost replicas are rebuilt | `kill-all`; the healing after each lap |
| 4 | An old, empty or damaged disk never votes or answers before it has caught up | `old-disk`, `old-volume`, `empty-disk`, `random` |
| 5 | A disk that is lost while another voter catches up takes no old readings with it | `catch-up`; five-hour-old readings, summed in every lap |
| 6 | A node with a full disk acknowledges nothing that it has not saved, and heals | `random`, `repair` |
| 7 | A query reads one snapshot of all ranges and tables; no row is doubled or missed | The record; every dashboard answer |
| 8 | So do a long result and a cursor, whose snapshot lasts 30 s | Listings, checked row by row |
| 9 | A query sees every acknowledged write, on any node | The record; every dashboard answer |
| 10 | A sensor's readings show in order, and up to 100,000 of one request's for a device show together | The same; posts of 30,000 |
| 11 | Readings out of order in a request are sorted; a repeat is stored once | The record, by post, `INSERT` and `COPY` |
| 12 | A late or conflicting reading gets 400 and is in `rejected_readings` once; no good one is | The record |
| 13 | A statement, `COPY` or transaction on rows is atomic across ranges, and never applied twice | The record: no change is idempotent |
| 14 | `ROLLBACK`, a failed statement, `58000`, `40001` and `53000` write nothing, ever | The record: refused writes are not retried |
| 15 | A transaction sees its own writes and one `now()`; `REPEATABLE READ` keeps one snapshot | The clients; the record |
| 16 | A transaction's definitions are atomic | The record: a column is added to two tables at once |
| 17 | A change to a table or view holds for the next request on any node. A dropped table leaves nothing to its successor | Stories: short sequences with one right answer a step |
| 18 | So does a change to a role, user or token, in open sessions too | Stories |
| 19 | Without a majority, an explicit error comes within 2 s, however many faults the request meets, and 503 has `Retry-After` | Every reply; `lost-majority` |
| 20 | Every request is answered, every error is documented, and no node ends by itself | Every reply; each process's exit |
| 21 | Ranges that have their majority go on | `lost-majority`, `minority` |
| 22 | One wrong wall clock changes no `now()`, refuses no reading and expires nothing | `wall-clock`, `random`; system clocks on separate machines |
| 23 | One query sees one retention cutoff, and nothing expires early | Every lap |
| 24 | A backup is one snapshot with every write acknowledged before it, or it fails | `backup` |
| 25 | Draining or stopping a node fails no query on the others | `minority` |
| 26 | Under overload the store answers rightly or refuses, and is as fast as before within 10 s | `overload`; `scripts/bench-overload` for the speed |
| 27 | Followers, hubs and the index by time change no answer | The tracks, under a crowd of readers; the record on over 16 nodes; `hubs` |
| 28 | A `DELETE` or backfill shows at once for each device, survives faults, and is not undone. A sensor then takes readings after those that remain | The tracks |
| 29 | `shoal.backfill` moves exactly the chosen rejected readings. Text readings behave as numbers do | The tracks |
| 30 | A snapshot that is in use lasts beyond 30 s or fails with `72000`, and later corrections do not change it. A savepoint survives a refusal | One transaction, for 50 s at a time |
| 31 | A shorter retention hides readings, and a longer one brings back those that are not freed. `TRUNCATE` empties a table of readings at once | Stories; a table whose readings last 8 s |
| 32 | A statement finds a row once while its key changes | The record: one row wanders over all ranges |
| 33 | A commit to a table that was replaced meanwhile saves nothing | Stories |
| 34 | Serial values rise and never repeat | Every value taken |
| 35 | A backup that a correction overtakes fails | `backup` |
| 36 | The released version's data opens whole, after a kill too | The released `shoal torture --cluster`, recording across the upgrade |
| 37 | `58000` needs evidence that most voters or keepers are missing. Busy nodes and elections give `53000` | The times and nodes of `58000`, beside the list of faults; `sim` `TestStarvedNodesAreNotTakenForAMissingMajority` |
| 38 | A statement's `now()` is no earlier than its arrival, through a hub too, so `ts <= now()` misses nothing acknowledged | A reading stamped by one node is read with `now()` through another |
| 39 | Above 16 nodes, copies that come down the hubs' tree change no answer and lose no write | The record on over 16 nodes |
| 40 | A packed binary `COPY` stands for its rows, is counted in its tag, and may be sent again | Packed batches, counted and summed through every node |
| 41 | The pages of a join fit together at one snapshot, in a cursor too | Joins of several pages, checked row by row while both tables change |
| 42 | A long `IN` list means what a short one does | Lists of over 3,000 numbers |

Promised, and not checked here under faults: `shoal recover`, `shoal import`, the count in the `40003` of a load of over 250,000 readings,
the rejections `future`, `inexact` and `bad`, `/ready`, zones, the refusal of another format version, the disk's reserve and `53100`, the refusal of
new sensors, and stopping a statement.

## Method

Every write appends a unique id to one or more lists: a sensor's readings, or a row's text column. Reads return
each list's length and sum. The last read of a lap gives the lists' order, so strict serializability is decided in
linear time, by giving each operation the earliest moment that the data allows. A general linearizability checker
would have to search, and a lap has 10,000 operations or more from 50 clients. That was reasoned, not tried.

Deletions are not appends, so they need another checker. A *track* is one sensor name of 16 devices with one writer, which notes each state before it asks
for it. An answer must be right for some state between the last one acknowledged before the query and the last one asked for before its reply. A request whose
outcome was unknown can arrive again at any time, so the times that it touched are never changed again.

A killed process keeps its page cache, so one machine cannot show a missing fsync. With `--url`, the same clients record a
cluster on separate machines, whose power, network and system clocks are broken from outside.

## Can it fail?

The safeguards were removed one at a time with the replacements in `internal/sim/remove-safeguards`.

| Removed | Result |
| --- | --- |
| The write floor, `closed+1`, commit wait, the `closed` check, the tiling check | Caught in the first scenario or the first lap of `random` |
| The clock's push | One stale dashboard answer in 60 s |
| The old-disk check by files; by peers | Caught by `old-disk`; by `old-volume` |
| Inheritance at a split; the maximum at a merge | **Missed** in about 8 minutes each. Only the simulation catches these |
| The fsync | **Missed**, as it must be |
| Dropping the index's outdated pages; a snapshot's view of later tombstones; the freshness of decoded corrections | Each caught within 6 s |
| A follower's check that a stamp is closed | Caught in the first lap of `minority` |

At first the check by peers was missed too, because the check by files caught every copy before it. That is why
`old-volume` exists.

## What it found

No run here lost, doubled or reordered a write, and no query showed a stale or inconsistent snapshot.

| Found at | By | Fault | Fixed in |
| --- | --- | --- | --- |
| `fcc7a5d` | `old-disk` | A cut-off node's 503 came after 2.00 to 2.04 s: a wait for the catalog came before the write's own | Before `6fc49b7` |
| `6c6c535` | `random`, `repair` | `58000` after up to 3.5 s: each step of a statement had its own patience | `11c2a0d`, `fc4bf92` |
| `817169a` | `random` | **A wrong answer.** `now()` was 17.5 hours off on a node that restarted with a wrong clock while cut off from the keepers | `a77af47` |
| `ec72835` | `wall-clock` | **A wrong answer.** Half of that fix made `now()` 1970 there | `243bff3` |
| `817169a` | `minority` | With one slow disk, a merge kept a healthy range frozen until it refused | `9af244c` |
| `817169a` | `random` | `58000` after up to 3.9 s, when trouble ended and began again within a statement | `debd21d` |
| `45e2ec4` | `random`, `minority` | A read of several ranges hung for over 10 s after one dropped frame | `dee3ee3` |
| `e94e96c` | `repair` | One changed byte in Pebble's manifest made the node exit instead of healing. Following that up showed that such a byte could also **drop stored readings silently** | `416cfe3` |
| `e94e96c` | `random` | `58000` after up to 3.0 s in about one lap of five | In part in `76032ca` |
| `416cfe3` | `random`, `repair` | A post refused after up to 3.1 s when it met a second outage: its waits did not share one start | `8ddd165` |
| `a2d02d4` | Separate machines | **A wrong answer.** A node that could not read the clock said that a new table did not exist, and that a new user's password was wrong | `876d44c` |
| Before `23a6148` | `backup` | **A silently partial backup.** It lacked the readings of a table that was dropped and made again meanwhile | `23a6148` |
| Before `8c5a680` | `catch-up` | **A wrong answer.** `now()` was 111 ms behind on a node that had restarted, and heard only a slow keeper | `8c5a680` |
| `afd6f46` | `random`, `catch-up` | A killed node could not start again. The local cluster's "free" ports lay in the machine's ephemeral range, and an outgoing connection took one | `a83b3a8` |

[known-bugs.md](known-bugs.md) names the regression tests. Two reports were not the store's, or could not be shown to be:

- The dashboards' checker raised one false alarm ([answer-checker.md](answer-checker.md)).
- Once, at `010cd06`, a node ended while it was paused, with nothing in its log. A paused process can only be
  killed from outside, and the machine was shared. The log now has each process's exit status; it has not recurred.

## The check from `26939c73` on

A tester who wrote none of the store made these standard runs of [the checker](../docs/internals/harness.md), unchanged, on eight cores and a real disk. Every run that was begun is listed. The last two had fewer cores than the checker asks for, and no time was left for a second `first`.

| Commit | Seed | Run | Result |
| --- | --- | --- | --- |
| `26939c73` | 88101646 | `first` | Passed: 289,504 writes, 149,485 answers, 28 faults |
| `26939c73` | 88101646 | `later` | Passed: 253,583 writes, 58,762 answers, 28 faults |
| `26939c73` | 88101646 | `hubs` | Passed: 252,044 writes, 59,258 answers, 28 faults |
| `26939c73` | 88101646 | `tables` | Passed: 237,898 writes, 14,493 answers, 28 faults |
| `26939c73` | 88101646 | `cursors` | Passed: 185,049 writes, 9,594 answers, 23 faults, and 814 fetches judged in outages |
| `92e7029e` | 585726941 | `byhand` | Passed, on four cores beside the next run: 260,881 writes, 14,461 answers, 21 faults |
| `92e7029e` | 585726941 | `machines` | **Failed**, on the other four cores, with nothing lost or wrong. Four young snapshots got the known `72000` after reboots. While two nodes took 600 ms for each sync, four posts got 503 after 2.4 s and an increment `40003` after 3.0 s. All five were saved, and ran out of time in the wait to be visible. The likely cause is that `awaitStamp` does not count its first second: the increment waited 1.43 s for the clock, which is that second and the usual 400 ms. It was not repeated |

The tester also read the fixes to timeouts while rows are sent (`1345458a`) and to refusals behind another range's scan (`acab4851`), and found no way to a partial answer.
A read still succeeds only once its results cover every key. Two suspicions were tried at `26939c73`, between the runs:

| Suspicion | Trial | Result |
| --- | --- | --- |
| A `FETCH` that times out lets a later one skip rows | 15 s of fetches and queries under timeouts of 1 to 3 ms | No. 2,041 fetches and 231 queries were right, and no fetch succeeded after one had failed |
| Each page of a listing in key order waits for a later range that has no majority, which puts off the refusal | Three clusters of six nodes, with one or two million readings before that range. Release 0.4.0 ran beside each | Not shown. Listings that take under 0.8 s got `58000` within 1.6 s |

That fix has a cost, which the promise allows to a long scan. Two listings that take 1.8 s got `58000` after 3.2 s, since they wait only once they reach the lost range. Release 0.4.0 refused them after 1.6 s.

## The check at `c1e8650d`

A tester who wrote none of the store made these runs with [the checker](../docs/internals/harness.md), on eight cores and a real disk, after [those for release 0.5.0](independent-check-0.5.0.md).
Every run that was begun is listed. **None showed a lost write or a wrong answer of the unchanged program. Six failed.**

| Seed | Run | Result |
| --- | --- | --- |
| | `scripts/bench-faults` | No wrong answer, and exit 0. Eight cores were too few: 825,759 queries failed. The script does not print its audit |
| | The same, keeping the report, beside a build | No wrong answer, with 425,965,405 readings audited on 320 lines. 1,946,521 of 2,798,342 queries failed, nearly all by timeouts |
| 31741 | `first` | **Failed**: a contended increment got `40003` after 2.2 s. See the finds |
| 31741 | `machines` | **Failed**: four young snapshots got `72000` after reboots, which is a known issue |
| 31741 | `tables` | Passed |
| 31742 | `starved`, `naps` | Passed |
| 31742 | `zombies` | Passed. Its seven refusals after over 2 s were all contended increments, as in `first` |
| 31742 | `starved-hubs` | **Failed**: one `UPDATE` across ranges was not acknowledged within a minute. The tester's compiler shared its two cores just then, which is the likely cause |
| 31746 | `starved-hubs`, with no compiler | Passed. Nine refusals took 2.0 to 2.5 s, and the checker stalled in all of those over 2.01 s |
| 31743 | The loads of `cursors`, for 50 s | Passed |
| 31747 | `cursors` | Passed, with 195 fetches judged in outages |
| 31748 | `byhand`, on two cores | Passed. All 20 reads with no sound copy got `58000` |
| 31749 | `later` | **Failed**: a query got `58000` after 2.14 s, which was 0.8 s after its majority had resumed. The cause was not found |
| 31753 | `majority` and `reshape` for 150 s, to repeat that, on two cores shared with other clusters | **Failed**: six refusals took 2.1 to 2.8 s. The checker stalled in each, and none was that `58000` |
| 31751 | `hubs` | Passed |
| 31752 | `zone,flicker,churn` in three zones, starved, under `late,locks,tickets,bank,renames` | **Failed** at its first fault: a node was not ready for a minute. See the finds |
| 31744, 31745, 31750 | Short runs of a build that was broken on purpose | Failed, as they should |

### What is newly checked

Each check also has hand-made answers that fail it.

| Promise | By | The broken build that failed it |
| --- | --- | --- |
| Each `FETCH` is refused in time if its range has no majority | `cursors`, and the listings of `pages` | A refused fetch ends the cursor, waits a second more, or changes its code |
| No cut falls inside a device | `local` | A split also cuts at a sensor |
| A join on the device key stays local | `local` | The planner joins nothing by device. Run 31744 missed that, because one device's query runs whole at one replica anyway. So the load now joins lines too |
| With no sound copy, a read is whole or gets `58000` | `nocopy` | A segment that cannot be read counts as empty |
| An open transaction blocks no query | `unblocked` | Queries wait for locks |

A cursor was judged by its `DECLARE`, which reads no range, and not at all if it failed. Judging it by its last rows had been tried and reverted, as that passed rows which came during an outage.
Each step now has its own times, in failed cursors and in those from before the outage too. Only a `DECLARE`, and rows that lie before every lost range, are newly allowed. No second person has read this change yet.

### Finds

- **A wrong answer**, from reading the code: after a `FETCH` is canceled while it sends, later fetches skip its unsent rows and end with no error. One cursor gave 222 of 900 rows. Release 0.4.0 does the same.
- A write that contends for rows in two ranges can get `40003` after up to 3.5 s with no outage, if syncs take about 50 ms. The known issue speaks only of an outage.
- After a `shoal.move` out of a zone, that zone's nodes fail `/ready` for the minute in which the balancer leaves the range alone. Release 0.4.0 does not do that.

`bench` and `shoal torture` were not run. Power cuts, buckets and upgrades were not checked.

## The check of release 0.4.0

A model that wrote none of the product's code made these runs, on one 32-core machine. **The clusters kept their folders on tmpfs.** The standard runs are unchanged, and every run that was begun is listed.
In the two full checks each run had cores of its own: six, or two if it was starved or a script.

### What it adds to the promises

| # | Promise | Checked by |
| --- | --- | --- |
| 75 | With the default periods of sealing, merging, flattening and idleness, hours of plain use stay exact | `soak`: live gateways that drop out and replay, corrections, a table that expires into a roll-up, backups, restarts and lost disks, beside an exact model |
| 76 | A write or definition behind a lock is refused within 2 s too | `first`, `new`, `shoal torture` |
| 77 | Local days, shifts, roundings and lists that are answered from summaries are PostgreSQL's | `spell`: random queries of ten dense weeks around a change of the clocks |
| 78 | Deleted readings stay gone when one leader merges and another flattens | `fuzz`, which found that bug and which I did not write. My `thrash` does not show it |
| 79 | A kill during a start ends no young snapshot | `restarted`, `marks` |

Only their authors' tests check that a write to a renamed table or column is refused, that a clone with its memory deletes nothing, and that a restore outlasts a lost reply.
**One promise became weaker:** a large write first waits for any node that holds it, before its 2 s count. That was added after the simulation saw a refusal at 2.02 s.

### At `8df783bc`, the last change to a node

The seed was 80559, and 71903 for `first`, `new` and `fuzz`. **No run showed a violation. One was inconclusive.**

| Run | Result |
| --- | --- |
| `veltra`: the full load on six nodes and 14 cores, under 20 faults | Passed: 3.8 million answers, 161 million readings audited, and the replicas agreed |
| `hubs` | **Inconclusive**: it had no violation in 279,587 writes, but one fault did not count, as its range's voters may have changed. It was not run again |
| `first`, `later`, `bench`, `new`, `sealed`, and all of `shoal torture` | Passed. A second `first` did not start, as its folder existed |
| The four starved runs | Passed, with no late reply |
| Six upgrades, two from each release | All whole |
| `years` twice, once with a bucket; `cycles` twice; `late`, `rollups`, `access`, `differ`, `spell`, `sockets`, `fuzz` | Passed |
| The cases of the known bugs | 118 of 119 were right, and one could not tell |
| `soak` with default periods, 4103 and 4106, on shared cores | Passed: 151 and 136 minutes, 277,000 answers, 17 restores and 16 lost disks. They began on `0dd6ed94` and `297199a1`, and spent their last half hour on this commit |
| At `251a6149`, which changes only the benchmark and the MQTT subscriber: 75 s of both under faults, and 45 s of the fault that `hubs` had missed | Passed |

`veltra` is not judged on speed. Its worst second had a p99 of 8 to 108 ms under a kill, a pause or a lost disk, and **three of those nine faults passed 100 ms**. At `02fbb176` one lost disk gave 757 ms, just after all disks had stalled.

Not repeated at this commit: `marks`, `reboots`, `restarted`, `standing`, passed clients, 136 nodes and `idle`.
Not checked at all: real disks, power cuts, separate machines, Amazon's S3, and a rolling upgrade between two builds.

### At `02fbb176`

The seed was 62417. **No run had a wrong answer or a lost write. Three failed.**

| Run | Result |
| --- | --- |
| `first` | **Failed**: one refusal took 2.92 s. By the logs it was an `INSERT` behind the lock of a `DROP` that a partition had ended. Fixed in `7c75cb59` |
| `hubs` | **Failed**: one small scan had no reply in 5 s, of which it queued for 3. Its 18 nodes saturate six cores, which is a known issue. That cause is not proved, and nothing was changed |
| 136 nodes | **Failed** to recover within a minute after two hubs were killed. Connections that other nodes had passed to those broke, as the promises say, and the checker's probe drops only one such connection in each pass. It was not run again |
| `veltra`, on 16 cores, under 18 faults | Passed: 3.8 million answers, 163 million readings audited, and the replicas agreed |
| `later`, `bench`, `new`, `marks`, `reboots`, `restarted`, `sealed`, `standing`, passed clients, and all of `shoal torture` | Passed |
| The four starved runs | Passed. Four late replies were not judged |
| Nine upgrades; `reopen`; `years`, begun on 0.3.0 | All whole |
| `years` three times, `cycles` twice, `late`, `rollups`, `access`, `differ`, `spell`, `soak`, `idle`, `manylines`, `schemas`, `bodies`, `sockets`, `restarts`, `fulldisk`, drains | Passed. One restore of 21 ended on a refused connection, under faults |
| The cases of the known bugs | 118 of 119 were right. One could not tell, as at 0.3.0 |

**These runs missed bugs that this commit had, and that others found.** Deleted readings could come back after a change of leaders (`44089667`), and a restore could drop readings that a retention only hid (`42c8a3f8`).
I wrote `thrash` for the first, and it passed three times without the fix. The earlier runs also missed a write that went to a renamed table (`5686993f`), an empty `CREATE TABLE AS` (`9f338184`), and a restore that dropped a roll-up (`82eb475d`).
Fresh fuzzers that combine features found more than this check's repeated runs did.

### As changes landed

All these shared their cores.

| Code | Run, and its seed | Result |
| --- | --- | --- |
| `0dd6ed94` | `years` and `cycles`, 4101; `soak` with short periods, 4102 and 4104 | Passed |
| `e48ba33d` | `idle`, 4105; `fulldisk`; `DROP` beside an outage | The first two passed. One `DROP` of 18 was refused **late**, after 2.06 s, at a load of 50 |
| `297199a1` | Four kinds of clone; `years` with a bucket, 4107 | Passed |
| `83e0193f` | `soak` with the race detector, 4108 | No race. **Failed** by my mistake: the writer fell behind a retention of 40 s, so its readings were rightly rejected |
| `c56ed0f6` | `differ`, 4109 | **Failed**: a covariance of values near 10¹⁵⁰ overflowed, where PostgreSQL's and 0.3.0's did not. Fixed in `3a704d5d` |
| The same | `years`, 4109; `spell`, 4110 | Passed |
| `3a13b29d`; `2cad8f54` | `spell`, 4111, `access` and `sockets`; `spell` and `cycles`, 4112 | Passed |
| `2bf1b9a0`; `859acc3c` | `thrash`, 4113 to 4115; 4116 | Passed |

### Changed and removed tests

| Test | Finding |
| --- | --- |
| `TestASuddenHotSpotWaitsForNoCopyAndSparesTheVoters` | Looser: voters may serve 27 of about 450 reads, where it was 10. They serve exactly 27. Its limits on time and snapshots stand |
| `TestAdoptions` | Looser: any fault restarts a bulk step's 2 s. Over 300 seeds, 12 of the 21 steps that took over 1.4 s were still timed from their arrival |
| `TestAWriteBehindALockHasOneDeadlineForAllItsOutages` | Its write outwaits a lock of 1.3 s, where it was 3 s, as the product now does. The limit of 2 s covers more cases |
| The benchmark's checker | It accepts no row for the newest of no readings, and still refuses that if there is one |
| Counts of hubs and copies, the lead's bounds, the balancer's uneven hosts, marks after a restart, gossip, whole nodes' power cuts, pacing | As strict, or stricter |

Of the 106 tests that have gone since 0.3.0, I traced twelve to their commits. Each lost its mechanism or has a successor, though I compared most successors only by name.
The storage package's random histories all start unmigrated, so they never begin as a new cluster does.

## The check of beats, idle sensors and adoption

A model that wrote none of the product's code made these runs, on one 32-core machine whose shared cores other work kept at a load of 25 to 170. **The clusters kept their folders on tmpfs**, except in the rolling upgrades.
The standard runs are unchanged. Every run that was begun is listed.

### What it adds to the promises

| # | Promise | Checked by |
| --- | --- | --- |
| 66 | Under the full load, nodes go to the next release, back and forward again, with no failed query and no second over 50 ms | `scripts/bench-event upgrade`, with a second build whose appends use a new kind of command once the upgrade is finalized |
| 67 | Disks that segments have filled still answer, survive a kill of all nodes, and take writes once there is room | `fulldisk`, on disks of 320 MB: after a `DELETE`, a `TRUNCATE`, a retention, and with more nodes |
| 68 | Sparkplug values and statuses are saved as sent, through deaths, rebirths and restarts | `sparkplug`: Eclipse Tahu's client and encoder, through Mosquitto |
| 69 | A clone deletes nothing of its original's. A drain does not wait for a backup, which still restores | Four kinds of clone; three drains beside a paused backup |
| 70 | Adopted segments behave as written ones do | `years`, whose table keeps being restored in place under faults, and is then corrected. `manylines`: six backups of 2,400 lines |
| 71 | A sensor that has left memory is read, corrected, expired and backed up like any other | `idle`: 48 tables beside an earlier build that seals nothing |
| 72 | Checkpoints that outlast seals, splits and starts give everything back | `cycles`: a few changes and a restart, over and over, beside 0.3.0 |
| 73 | Forms of lines and kept connections change no reply. Shifts and times of day are PostgreSQL's, and so are views after a renaming | `bodies`; `years` around changes of the clock in seven zones; `schemas` |
| 74 | Passed clients, and catalogs that come through hubs, change no answer | The record on 20 and on 136 nodes |

### What was found

| Found | Then |
| --- | --- |
| **A late refusal.** A `DROP` that met an outage waited for it twice, and was refused after 3.5 s. Its error was `40001`, which was taken for a conflict. Torture had once seen 3.7 s, which is two deadlines | That cause was fixed in `f550435d` |
| **A wrong status.** After a restart of `shoal mqtt`, a Sparkplug metric with no quality stayed `STALE` for ever. A flapping edge node had 74 of 766 values rejected as late. Stored statuses were late too, and a birth made a false conflict | Fixed in `76886a50`. A kill of the command still loses the value in flight, as the manual says |
| With `--pass-clients`, draining a hub failed up to 172 queries that were sent to other nodes | The promises say so. `shoal local` sets it only from 128 nodes |
| Backups outlasted the checker's limit, and their leases kept 37,000 files on a node, where the cluster had 800 live ones. Two reads had no reply for 45 s | `sealed` passed at `48c7de42`, which reads distant chunks ahead. That this was the cause is not proved |
| On full disks a large `INSERT ... SELECT` gets `40003`, and not `53100`. One restore of 43 ended with a bare `conn closed` under faults | Fixed later, in `ac7ff149` and `297199a1` |

**These checks missed three faults, which others found.** None was released. Increments went to the wrong columns after two restarts, which lost readings (`711c7b16`). A folder of an unreleased build lost its segments' names at its second start (`48c7de42`).
A roll-up remembered unsealed readings (`b23a04c4`). The first was present in every passing run at `75a6ecf6`. It needs two saves and two starts with no new name or split between them, which my loads probably never gave.
`cycles` and `reopen` were written afterwards. Each fails before its fix, and passes after it.

The 40,000 refusals with `58000` of the last check came from its partitions, as far as small runs can tell. At 500 queries a second, 18 other faults gave none, and three partitions gave 421. A node that is cut off refuses within 10 ms, and the benchmark keeps asking it.

### After the last fixes

All these shared their cores, at a load of up to 110, much of it from my own runs. **None had a wrong answer or a lost write. Four failed on refusals, and were not run again.**

| Code | Run, and its seed | Result |
| --- | --- | --- |
| `6e8da126` | `shoal torture`, 84211 | Twelve scenarios passed. `standing` **failed** on one `53000` during a drain. `repair` and `random` **failed**: a `DROP` was refused after 2.03 and 2.33 s |
| `ce80408e` | `sealed`, 90533 | **Failed**: one write of old readings was refused after 2.48 s |
| The same | `hubs`, `new` and `marks`, 90533; `cycles`, 4; `differ`, 70002; three upgrades that are killed as they start | Passed |
| The same | The cases of the known bugs | 118 of 119 were right. One could not tell, as at 0.3.0 |
| `80dc49ee` | `first`, 90533 | Passed: 260,164 writes |
| With marks kept through a start that is killed | 90 s of restarts and kills of all nodes, 90533 | Passed. It is not known to fail without that change |

**A `DROP` could still be refused late.** Both of those were retries, and probably waited for the lock that a failed attempt had left. That was fixed in `cff28cb7`.

Not repeated after `75a6ecf6`: `veltra`, `later`, `bench`, the starved runs and the tests on two cores. `standing` was not repeated after it failed.
Not checked at all: power cuts, separate machines, over 136 nodes, Amazon's S3, and the default periods of sealing and idleness over hours.

### At `75a6ecf6`

The seed was 84211. **All passed, although this commit could lose readings.**

| Run | Cores | Result |
| --- | --- | --- |
| `veltra`: the full load on six nodes, under 20 faults | 16, with the load's generator | 3.9 million answers were checked, 163 million readings audited, and the replicas agreed |
| `first`; `later`; `hubs`; `bench` | 6 | 304,700, 260,931, 275,522 and 195,439 writes |
| `starved`; `starved-hubs`; `naps`; `zombies` | 2 | No reply was late |
| The cases of the known bugs | Shared | 117 of 119 were right, and two could not tell. One of those was right alone at `345ff99b` |
| Nine upgrades | Shared | All whole |
| `go test -timeout 30m ./...`, uncached | 2, shared | 16 minutes |

`veltra` is not judged on speed. Its worst second had a p99 of 19 to 96 ms under a kill, a pause or a lost disk, and 533 under one partial partition. **The benchmark's own worst second was 2.4 s**, at about the time that all disks stalled just after ranges had changed.

### The rolling upgrade

| Commit | Result |
| --- | --- |
| `1c3e3e9b` | **Failed**: 37,866 queries timed out, and about 50 seconds were over 50 ms. The machine's host withheld 660 seconds of CPU. No answer was wrong |
| `dc666ded`, twice, with under 5 seconds withheld | Passed. The worst second had 33 ms in both. Clients sent about 1,500 queries again after `57P01`, and none failed |

### As changes landed

All these shared their cores.

| Code | Run, and its seeds | Result |
| --- | --- | --- |
| `1c3e3e9b` | `first`, 51807 | **Failed**: three refusals took 2.3 to 3.1 s, at a load of 60. Two of them had waited for a lock |
| The same | `new` and `marks`, 51807; `fulldisk`, four times; the tests on two cores, half of them cached | Passed |
| The same | `sparkplug`; `DROP` beside an outage | **Failed**, as above. They passed at `321ec49f` and `f550435d` |
| `52ad87c9` | `sealed`, 3601 again | **Failed**, as above, with one refusal after 2.2 s and an unfinished audit too. Its drain ended. The stories of clones and drains passed |
| `0bd0e88d` | `standing`, 51807 | **Failed**: two refusals took 2.12 and 2.14 s, on a crowded machine |
| The same | `starved`; the two runs for `58000`; `years`, 21 | Passed |
| `a15237c0` | `years`, 22; `sparkplug` | The first passed. The second **failed**, as it came before its fix |
| `321ec49f` | `years`, 23; `idle`, 1 and 2; `bodies`, 1; passed clients | Passed. Five late replies in the last were not judged |
| `c5fd6ea7` | `first` and `marks`, 51808; `years`, 24 | Passed |
| `91f65453` | `schemas`, 5; three upgrades; `years`, 25, and `reopen`, both begun on 0.3.0 | Passed. `reopen` **failed** on a folder of `1c3e3e9b`, as expected |
| `48c7de42` | `sealed`, 3601; that `reopen` | Passed, with three backups restored |
| The same | `differ`, 70001 | **Failed** by my tolerance: four of 5,576 answers, all slopes and covariances of values near 10⁹, differed from PostgreSQL's in the fifth or sixth digit |
| `b23a04c4` | `years`, 26 | **Failed** by my mistake: it emptied a table that a restore rightly refuses |
| The same | `years`, 27; `rollups` | Passed |
| `b5880cd8` | `years`, 28; `bodies`, 2 | The first passed. The second **differed** in one line that was both `Good` and `Bad`: the other status was kept |
| `75a6ecf6` | `cycles`, 1 | **Failed**, as expected: a range stopped answering after 19 restarts |
| `345ff99b` | `cycles`, 1 to 3, with 233 restarts; `manylines`; `idle`, 3; `late`; 136 nodes, 84211 | Passed. Deadlines were not judged in the last |

The changed fault tests were read, and those of the hubs, cells, ration and `judgeSnapshot` that the last check had left. The MQTT outage test no longer crashed a node with posts in flight, and now does again.
`TestASuddenHotSpotWaitsForNoCopyAndSparesTheVoters` lets voters serve the first 50 ms, as the design now has it. The others are as strict as before.

## The check of sealed history

A model that wrote none of the product's code made these runs, on one 32-core machine that other work kept at a load of 20 to 170. **The clusters kept their folders on tmpfs.**
The standard runs are unchanged. Every run that was begun is listed. Deadlines were judged only where a run had cores of its own.

### What it adds to the promises

| # | Promise | Checked by |
| --- | --- | --- |
| 57 | Sealing, merging, flattening and repair change no answer, in a held snapshot too, and lose nothing to a lost disk or a flipped bit | The run `sealed`. `years`: random loads, corrections and retentions over 14 months of readings, with every answer compared with PostgreSQL's, and each replica's at the end |
| 58 | A segment that no node gives is an error within 2 s. A drain, a return and a growth from one node leave all copies in place | Stories on up to eight nodes |
| 59 | Folders of all three releases are migrated whole | The upgrades. `years`, begun on 0.3.0 |
| 60 | A stored late reading is there once, and undoes no `DELETE`. An overwrite leaves no gap or double, and is not undone | `years`. `late`: racing gateways and overwriters |
| 61 | A roll-up is exact before, while and after it is frozen, and after a restore | `years`, with four roll-ups. `rollups`: each reading is one bit of its bucket's sum, and is written or deleted within 0.3 s of a cutoff |
| 62 | A backup is one snapshot beside corrections, and restores after a pruning | `years`, with backups that keep being paused. One that races changes is checked by sensor |
| 63 | History in a bucket reads as before, and no other cluster deletes it | `years`, with SeaweedFS that keeps stopping. A copied cluster |
| 64 | Timelines and standing copies change no answer | `differ`: a crowd's answers beside PostgreSQL's. The run `standing` |
| 65 | Killing processes ends no young snapshot. A reboot may, and changes no answer | `marks`, unchanged. `reboots` is the same with the nodes' shared memory deleted, and only counts `72000` |

### What was found

| Found | By | Then |
| --- | --- | --- |
| **Lost data.** A copy of a cluster, started with `--trust-files`, deleted all of its original's history from the bucket | Reading the sweeper, and a story | Fixed, and the story passes. [One case remains](../docs/use/retention.md#old-history-in-a-bucket) |
| **A wrong answer, with no fault.** A whole line's aggregate missed late readings that joined an existing layer. Two changes that were each right had landed together | The run `standing`. `years` and `differ` missed it | Fixed in `d62a0e63` |
| A leader that is cut off could close 50 ticks beyond what a rebooted voter bounds | Reading | Fixed |
| A `DELETE` of a sensor's first reading got a false `40003` beside a roll-up | `years` | Fixed |
| A second cluster's backup to the same place became the newest, so that pruning deleted all of the first's. `restore --table` failed under a view | Stories | Fixed |
| After scattered overwrites, a count of 400,000 readings took 5 to 17 s | `late` | Under 0.1 s |
| A healthy node's first `/ready` was 503 | A known bug's case, which could no longer tell | Fixed |
| For its first second, a flood got 74 answers where 0.3.0 gave 2,269. They came later, and so `TestManyGatewaysCannotBuryARangesHolders` counted 5,478 "of a possible 4,800" | Counting only the scans of the measured time, with the same limits | The test failed, and the scheduler was fixed |
| Ignition's `Error_Configuration` and OPC UA's JSON statuses counted as good. Elements of an MQTT array merged. A column `"Plant"` escaped the limit to plants | 35 CSV files, 32 messages and stories | Fixed |

I first blamed the flood's test on separate slots for cheap and moderate scans. Giving the simulation four real cores changed its count by nothing.

### At `743e7bb5`, and after it

The seed was 3601. **No run had a wrong answer or a lost write. One of the checker's five runs failed.**

| Run | Cores | Result |
| --- | --- | --- |
| `hubs`; `later`; `bench` | 6 | Passed: 264,431, 256,692 and 177,328 writes |
| `sealed` | Shared, at a load of 110 | **Failed**: a drain did not end, and an emptied node was not ready within a minute, until the load stopped |
| `reboots` | Shared | Passed. Four statements got `72000` |
| `shoal torture`, but for `overload`, `wall-clock`, `upgrade`, `minority`, `hubs` and `standing` | 4 | All nine passed |
| The cases of the known bugs | Shared | 118 of 119 were right. One could not tell, as at 0.3.0 |
| `late` and `rollups`, at `766a36eb` | Shared | Passed |
| `years` with the seed 13, and three upgrades that are killed as they start, at `db39db37` | Shared | Passed. These are the only upgrades that waited for the migration |

**A drain waits, and does not say why, while a backup runs and for five minutes after one was killed.** The files that the backup spares count as needed. That was reproduced alone, is not fixed, and is the likely cause in `sealed`.
All seven backups of that run failed: four lost their one node, and three outlasted the checker's limit, with pages of an export taking up to 15 s. So it restored none.
With seals every 2 s, up to 66,000 files gathered on a node, 18,000 of them in one minute. That rate is not explained.

Not repeated at these commits: `first`, `new`, `marks`, `standing`, `veltra` and the four starved runs. The changes to the ration and the hubs after `743e7bb5` met only the last row.
Not checked at all: real disks, power cuts, separate machines, over 18 nodes, Amazon's S3, the default periods of sealing over hours, full disks with segments, a rolling upgrade between two builds, and Sparkplug.

### At `d62a0e63`

The seed was 29379. **No run had a wrong answer or a lost write. Two of twelve failed, on reads that had no reply in 5 s.**

| Run | Cores | Result |
| --- | --- | --- |
| `hubs` | 6 | **Failed**: three such reads. The one in the logs that I read was a scan of much-corrected texts, on saturated cores. Lone scans have since been freed from the ration, and that scan made cheaper |
| `later` | 6, and shared for its last 100 s | **Failed**: one such read, in those last seconds |
| `first`; `bench` | 6 | Passed: 268,564 and 194,654 writes |
| `veltra`: the full load on six nodes, under 21 faults | 16, with the load's generator | Passed: 3.8 million answers were checked, 161 million readings audited, and the replicas agreed |
| `sealed`; `new`; `marks` | Shared | Passed |
| `starved`; `starved-hubs`; `naps`; `zombies` | 2 | Passed. Nine late replies in `zombies` were not judged |

`veltra` is not judged on speed. Its worst second had a p99 of 16 to 90 ms under a kill or a lost disk, and **294, 220, 70 and 72 ms under its four pauses**. With no fault it had 500 ms, in a span that includes the preload.
About 40,000 attempts got `58000`. The checker's own queries failed in the two partitions that cut off nodes 3 and 4. Stalls of all disks were not told apart from those.

### As changes landed

All these shared their cores.

| Code | Run, and its seeds | Result |
| --- | --- | --- |
| `9e892a45`; `9ff206d0` | `differ`: 90211; 90213 to 90216 | Passed: 13,426 random answers, and 392,557 of a crowd |
| `acfd0056` | `RENAME`, `DROP COLUMN` and `CREATE TABLE AS` beside writers; `marks`, 7101 | Passed |
| Segments, before they landed | `years`, 1 | **Failed** by my mistake: a deviation of values near 10⁹ differed in its seventh digit. They are now near 1,000 |
| The same | `years`, 2 and 3; `sealed`, 7102 | Passed |
| `2f9e2d7c`, `8800aa65`, `2aa0bc09`, `d71a4ec5`, `7a120517`, `c0370a35`, `1e9a1a57` | `years`, 4 to 12 | Passed, with 47 restores. Some backups failed, with an error: while all nodes were down, by my own signals, and beside corrections before they used segments |
| `8800aa65` | `reboots`, 7103; `late`; three upgrades | Passed. Two young snapshots ended in `reboots` |
| `d71a4ec5` | `rollups` | Passed |
| `7a120517` | [Deploying](../docs/operate/deploy.md) and [recovering](../docs/operate/recovery.md), followed on six nodes in three zones, with one build | Worked as written |
| `bcb2cf57` | The cases of the known bugs | 117 of 119 were right, and two could not tell |
| `c0370a35` | `standing`, 7104, built so that copies always stand; its corrections alone, 7101 and 7102 | **All three failed**: the wrong answer above |
| `f44c27cb` | That `standing` again; nine upgrades | Passed |

The changed fault tests that I was told of were read, and the lists of those removed since 0.3.0. Only the flood's test had become looser. The full disk that measures itself at each call asserts what it did.

## The check of 0.4.0

A model that wrote none of the product's code made these runs, on one 32-core machine whose other cores were overloaded by other work. The standard runs are those of
[an earlier check](#the-check-of-the-fixes-after-8c18952), unchanged. **The clusters kept their folders on tmpfs**, so only the stalls that the checker caused made anyone wait for a disk.
Every run that was begun is listed.

### What 0.4.0 adds to the promises

| # | Promise | Checked by |
| --- | --- | --- |
| 43 | The four promises hold while all disks stall, and when voters then lose the marks that they held in memory | The run `marks`: every sync takes 0.3 to 2.4 s, voters are killed meanwhile, or two restart while the third is cut off |
| 44 | No row is acknowledged between a `TRUNCATE`, `DROP` or `RENAME` and its `COMMIT` and then lost. A reload appears whole, and gets past busy writers | The run `new` |
| 45 | A `COMMIT` that reports an ordinary error has saved nothing | `new`: a row beside a late reading |
| 46 | Every status is kept beside its reading, and no bad reading counts | `new` |
| 47 | Under a `reorder_window`, each reading is saved or rejected as its reply says, and none appears out of order | `new` |
| 48 | A message with a timestamp and QoS 1 is never lost or doubled when `shoal mqtt` or a node is killed | `new`, with Mosquitto, and a kill of the command every 3 s |
| 49 | Every replica has the same data | `new`, `marks` and `veltra` end by reading all of it through each node, from its own replicas alone |
| 50 | Folders and backups of all three releases open whole | Each is stopped, killed under writes, and killed six more times while it first starts |
| 51 | Incremental checkpoints give every bit back | Odd values and times, deletions and backfills, and then a kill of all nodes |
| 52 | Kernels and fused fragments change no answer | Random queries beside 0.3.0 and PostgreSQL 15, each five times, while the data changes and ranges split |
| 53 | `RENAME`, `DROP COLUMN`, `CREATE TABLE AS` and `COMMENT` mean what they do in PostgreSQL, also after a restore | Random transactions on both |
| 54 | A user who is limited to plants sees and changes no other | 35 shapes of query on 18 nodes, every system view, and each way of writing |
| 55 | An import is right, or is refused with its cause | 216 CSV and 26 Parquet files of kinds that its tests did not have |
| 56 | A node that its own data has filled comes back | After a `TRUNCATE`, a `DELETE` and a retention |

The new loads can fail: on 0.3.0 they found rows lost beside a reload, and commits that had saved after `23000`.

### At `7a0b2749`, after the last fixes

The seed was 6274. **No run had a wrong answer, a lost write or a late refusal that was judged. Four of eleven failed, all for one cause:**
a snapshot under 30 s old ended with `72000` after voters had restarted. That is [rule 10](closing.md), and the promise now allows it. The checker holds Shoal to the old promise, and was not loosened.
Five of the ten were statements of a transfer. A quarter of those run under `REPEATABLE READ`, and the record does not prove that these did.

| Run | Cores | Result |
| --- | --- | --- |
| `first`; `later`; `new`; `marks` | 6 | **Failed**: 2, 2, 1 and 5 such errors, among about 900,000 writes and 343,000 answers |
| `hubs`; `bench` | 6 | Passed: 234,358 and 190,973 writes |
| `starved`; `starved-hubs`; `naps`; `zombies` | 2 | Passed. One late reply in `zombies` was not judged |
| `veltra`: the full load on six nodes, under 20 faults | 16, with the load's generator | Passed: 3.8 million answers were checked, 162 million readings audited, and the replicas agreed |
| `shoal torture`, one scenario at a time | 4 or 5 | All 14 passed. It now allows that `72000` near a restart, in a transaction or a cursor |
| The cases of the known bugs | 7 | 118 of 119 were right. One could not tell, as at 0.3.0 |
| Nine upgrades | 2 | All whole |

`veltra` is not judged on speed, and its machine was crowded: the worst second under one kill or pause had a p99 of 22 to 108 ms. About 25,000 attempts at a query got `58000`, the first of them for the clock.
The likely cause is the faults in which every sync takes up to 2.4 s, but that was not traced.

Not checked: real disks, real power cuts, separate machines, more than 18 nodes, Sparkplug, and the console. The checks of promises 51 to 56 were made as each change landed, and not again at this commit.

### At `e363b7a8`

The seed was 65881. **No run had a wrong answer or a lost write. Four of twelve failed.**

| Run | Cores | Result |
| --- | --- | --- |
| `first` | 6 | **Failed**: two `INSERT`s were refused after 3.05 s. Each had waited for the lock of a `DROP` that met the same outage, and then got a new deadline. Fixed in `390ed886` |
| `hubs` | 6 | **Failed**: 15 scans of text readings had no reply in 5 s. They queued or stood back for up to 4.6 s. Changed in `be0a248c` |
| `marks` | 8 | **Failed**: four young snapshots ended with `72000` after most voters restarted. The promise now allows that, and the checker does not |
| `shoal torture` | 8 | **Failed**: one such `72000` in each of `repair` and `random`. The other twelve scenarios passed |
| `later`; `bench`; `new` | 6; 8; 6 | Passed: 268,394, 208,481 and 267,760 writes |
| `veltra`: the full load on six nodes, under 18 faults | 16 | Passed, and the replicas agreed |
| `starved`; `starved-hubs`; `naps`; `zombies` | 2 | Passed. Five late replies in `zombies` were not judged |
| Nine upgrades | | All whole |

### Earlier runs, as changes landed

All were starved of CPU, so their deadlines were not judged.

| Code | Seed | Run | Result |
| --- | --- | --- | --- |
| 0.3.0 | 3 | The new loads and faults | **Failed**, as it should |
| `5f6d3605` | 11 | Reloads under 22 faults | **Failed** 11 times, by the checker's mistake: it wanted a table that is dropped and made again to appear at once with the commit's rows, and the promise is that it appears after them. It still demands that of `TRUNCATE` |
| `827552a9` | 11 | The same, with that corrected | Passed |
| Closing, before it landed | 21 | 24 stalls and restarts | **Failed**: 61 plain statements and 14 young snapshots got `72000` |
| An older build of that, by mistake | 22 | 14 faults, with old disks | **Failed**: 43 statements got `72000` |
| Closing, after its fixes | 22 | The same, with held snapshots | **Failed**: four streamed queries got `72000`, which is now `40001`. Four snapshots under 30 s old got it too. That remains, and [the promise](../docs/reference/promises.md) now says so |
| `4f298d1e` | 31, 32 | `reorder_window` of 1 s under 16 faults; of 150 ms on every table, beside corrections, under 15 | Both passed |
| `5674a2d3` | 41 | MQTT under 10 faults | **Failed** for a wrong flag, which kept the replicas from being compared. No message was lost or doubled in 27 kills |
| `92d8292d` | | The cases of the known bugs | 118 of 119 were right. One could not tell, as at 0.3.0 |
| Several, from `2c6a8c6f` on | | Five upgrades, and two that a mistake in the script ended | All five were whole |

No run had a wrong answer or a lost write on the code of 0.4.0. These were found by reading, or by trying inputs:

| Found | Then |
| --- | --- |
| Ten holes in the [rules for closing](closing.md), before they were built. The worst: a copy that lags could apply a write before it learned that its stamp was uncertain, and a voter that was rolled back could give a deposed leader its majority | Built in |
| The decision to commit could be passed by a mark, though a split takes its stamp out of the range | Fixed before it landed |
| Thirteen in the [design of segments](segments.md). The worst: a holder that returns after it was replaced deletes the last copy | Not built yet |
| A `REPEATABLE READ` could truncate a table that it had read, if it had locked it under a savepoint before | Fixed |
| Imports ignored a zone in a heading, a second column of times, and statuses under other headings. Parquet's 1.234 became 1234 beside a text with a decimal comma | Fixed |
| Keys of an MQTT message outweighed its topic, which merged devices | Fixed |

The random queries differed from both oracles 12 times in about 19,000, each in the last digits of a sum that cancels or of a regression.
Every fault test that was changed or removed was read. Those of closing now let reads miss a write that was never acknowledged, if the range refuses those stamps afterwards. That is the design, and no limit was loosened.
The backup scenario now holds its own drops back after three have overtaken it, and checks what it did.

## The check at `6c7d241`

The checker and its runs are those of [an earlier check](#the-check-of-the-fixes-after-8c18952). A model that wrote none of the code made seven of the nine standard runs, each once, with the seed 58613, on one 32-core machine. No other run was begun.
**The clusters kept their folders on tmpfs**, so none waited for a disk. Other work ran on the other cores.

**All seven passed. `zombies` and `shoal torture` were not run, for lack of time.**

| Run | Cores | Result |
| --- | --- | --- |
| `hubs` | 0-15 | Passed: 278,468 writes |
| `first`; `later`; `bench` | 16-23; 24-31; 24-31 | Passed: 242,044, 263,835 and 200,285 writes |
| `starved`; `naps` | 20-21; 18-19 | Passed: 114,101 and 136,337 writes |
| `starved-hubs` | 16-17 | Passed: 62,788 writes. 21 late replies were not judged |

The commit's changes were also read, with no test of their own:

- **No way was found for a read to miss freed data through a dropped note.** A note is dropped only at or below the range's oldest stamp, which is published with the notes and survives splits and merges.
  A read that the range overtakes as it opens can now be refused although nothing was freed. It would have been refused too, had it come a moment later.
- `TestASeedPassesOnTheAddressesThatItHasLearned` asserts what it did, and also that the seed learns both addresses. It no longer meets a greeting that comes before the seed has noted the earlier one.

Not checked: later commits, the cases of the known bugs and issues, `veltra`, disks, real power cuts and separate machines.

## The check at `dffd41e`

The checker and its runs are those of [an earlier check](#the-check-of-the-fixes-after-8c18952). A model that wrote none of the code made each run once, on one 32-core machine. The standard runs had the seed 14023.
**The clusters of the standard runs and of `veltra` kept their folders on tmpfs**, so none waited for a disk. Other work ran on the other cores.

**All nine standard runs passed. None lost an acknowledged write or gave a wrong answer, and none that judges deadlines refused late. The full `veltra` load missed its p99 of 100 ms whenever a paused node resumed.**

| Run | Cores | Result |
| --- | --- | --- |
| `hubs` at `b40e8cc`, with the seed 31949 | 16-31 | Stopped after 3 min with no verdict, because the code changed |
| `hubs` | 16-31 | Passed: 309,322 writes |
| `first`; `later`; `bench` | 16-23 | Passed: 251,899, 280,540 and 181,122 writes |
| `starved`; `naps` | 30-31; 28-29 | Passed: 121,133 and 133,254 writes |
| `starved-hubs` | 26-27 | Passed: 70,138 writes. 7 late replies were not judged |
| `zombies` | 24-25 | Passed: 105,884 writes. 10 late replies were not judged |
| `shoal torture` | 24-31 | Passed every scenario |
| The cases of the known bugs | 2-15 | Of 133, 132 were right, none showed its bug, and one could not tell, as [before](#the-check-at-ef261ce) |
| A rehearsal of `veltra` at a fortieth of the load, for 15 s with a kill and a pause, with the seed 14024 | 16-23 | Passed, and the six nodes gave the same rows |
| The full `veltra` load under faults, with the seed 14025 | 2-31 | No failed or wrong answer. **p99 was 178 ms in the worst 10 s** |

The full load was `shoal bench --faults` for 3 min, on six nodes that shared their cores with it. Seven faults came one at a time: three kills of 4 s, pauses of 4, 8 and 4 s, and a kill of 50 s, during which all 37 of that node's replicas were replaced.
None of 3,601,556 queries failed or was wrong, and the audit passed. Each node then answered from its own replicas of the ranges in which it votes, while some ranges still split and moved.
All six gave the same rows of equipment and work orders, and for each device the same count, sum and extremes, over 408,210,999 readings.

**p99 was 208, 408 and 126 ms in the three seconds in which a paused node resumed**, at most 58 ms in any other second, and 9.6 ms in all. The longest query took 545 ms.
Probably the node is asked again while it still works off its backlog. That was not traced, and one run does not show whether it is new: the worst second was 94 ms [at `357112c`](#the-check-at-357112c), and 156 ms at a resumption [at `603482f`](#veltra-under-faults).

Not checked:

- Later commits, and the cases of the known issues.
- Delays over 320 ms in the checker's runs that judge deadlines, where `slownet` drew 5, 10 and 320 ms.
- The standard runs or `veltra` on disks, real power cuts, separate machines, and partitions under the full load.

## The check at `84f140c`

The checker and its runs are those of [an earlier check](#the-check-of-the-fixes-after-8c18952). A model that wrote none of the code made each standard run once, with the seed 32247, on one 32-core machine. No other run was begun.
**Every cluster kept its folders on tmpfs**, so no run waited for a disk. Other work ran on the other cores.

**All nine standard runs passed. None lost an acknowledged write or gave a wrong answer, and none that judges deadlines refused late.**

| Run | Cores | Result |
| --- | --- | --- |
| `hubs` | 16-31 | Passed: 316,205 writes |
| `first`; `later`; `bench` | 16-23 | Passed: 249,808, 295,259 and 202,992 writes |
| `starved`; `naps` | 30-31; 28-29 | Passed: 122,806 and 135,191 writes |
| `starved-hubs` | 26-27 | Passed: 72,567 writes. 5 late replies were not judged |
| `zombies` | 24-25 | Passed: 135,346 writes. 11 late replies were not judged |
| `shoal torture` | 24-31 | Passed every scenario |

The `slownet` fault drew delays of 20 and 160 ms in the runs that judge deadlines, so they show nothing of longer ones.
These runs do not cover later commits, the cases of the known issues, the full `veltra` load, disks, real power cuts or separate machines.

## The check at `357112c`

The checker and its runs are those of [an earlier check](#the-check-of-the-fixes-after-8c18952). A model that wrote none of the code made the checker's runs, once each, on one 32-core machine.
**Every cluster kept its folders on tmpfs**, so no run waited for a disk. Other work ran on the other cores.

**All nine standard runs passed. None lost an acknowledged write or gave a wrong answer, and none that judges deadlines refused late. Three known issues still break promises, as below.**

| Run | Seed | Cores | Result |
| --- | --- | --- | --- |
| `hubs` | 164807 | 16-31 | Passed: 305,549 writes |
| `first`; `later` | 164807 | 16-23 | Passed: 247,288 and 297,422 writes |
| `bench` | 164807 | 24-31 | Passed: 199,154 writes |
| `starved`; `naps` | 164807 | 30-31; 28-29 | Passed: 118,100 and 132,899 writes |
| `starved-hubs` | 164807 | 26-27 | Passed: 63,975 writes. 13 late replies were not judged |
| `zombies` | 164807 | 24-25 | Passed: 108,657 writes. 6 late replies were not judged |
| `shoal torture`, by another model | 330036 | 8-15 | Passed: 234,735 operations |
| `hubs`, with the seed that failed at `213f722` | 161213 | 16-31 | Passed: 325,459 writes |
| `later`, with that seed, by the author of the fix | 161213 | | Passed: 288,499 writes |

**These runs do not show that the late `INSERT` is fixed.** It came with a delay of 640 ms. The checker's runs here drew 5 to 20 ms, and the old seed drew 10 ms this time.

### The full `veltra` load under faults

`shoal bench --faults` ran for 5 min with the seed 171207, on six nodes that shared 30 cores with it. Eight faults came one at a time: three kills of 4 s, pauses of 4, 4, 8 and 30 s, and a kill of 60 s.
The pause of 30 s and the long kill led to repair. After the long kill, all 35 of that node's replicas had been replaced in 29 s.

**None of 5,999,074 queries failed or was wrong, and the audit of 466,062,507 readings passed.** p99 was 5.2 ms, 50 ms in the worst 10 s, and 94 ms in the worst second.

Each node then answered from its own replicas. All six gave the same rows of equipment and work orders, and for each device the same count, sum and extremes of its readings.
A first comparison, by a slower client, was stopped with no result. A rehearsal at a fortieth of the load, for 20 s with five faults, also passed.

### Tries at this round's bugs

These ran on real nodes, with no fixed seed.

| Try | Result |
| --- | --- |
| 100 deletions that race the commit of a table's copy; 29 ways to empty a copied table beside another's write | Right: nothing was undone |
| Serial `INSERT`s through a node that restarts ten times with a delay of 640 ms | Right: all refusals within 1.9 s. So they were at `e626e8a`, before the fix, so this try shows nothing of it |
| The node that commits a table's copy is killed: once alone, and twice with a majority of the small tables' range | No refusal. The kills probably came before the commit's last steps, so that known issue stands |
| A machine is rolled back with its anchor, while the other holder of a row is paused | **The acknowledged row was missing**, a known issue. A time limit ended the second round, before the control |
| A message of 12 statements meets a lost majority, with 50 ms between nodes | **`58000` after 4.95 s**, twice, a known issue. Two statements took 1.6 s |
| A node with no voter is cut from the leader alone | **Its writes got `53000`** although the range had its majority, a known issue |

### By another model

These are as it reported them.

| Run | Result |
| --- | --- |
| The cases of the known bugs, once | **Of 133, 132 were right, none showed its bug, and one could not tell**, as [before](#the-check-at-ef261ce). A copy of that one with its pattern corrected was right |
| 72 posted lines with a `quality` | Right |
| Serials on five nodes under kills, pauses, cuts and slow links, with the seeds 4711 and 4712 | Right in 60,205 statements: no repeat, fall, loss or late refusal |
| About 55 clients on one sequence, on three healthy nodes with delays of 0, 10 and 30 ms: five runs, and four at `e626e8a` | All values were right. No refusal was late, against 16 before the fix. **Many statements got `53000` with no outage**, as before: with no delay 8 of 46 slow `COPY`s, and with 10 ms every bulk load of one run |

**In one of those five runs, a client had no answer 20 s after the load stopped. That is not explained.** Its statement was not recorded, and three repeats did not show it.
It may have been a query of `nextval` and `pg_sleep` over 140 rows, which took up to 16.5 s in the repeats.

### Not checked at this commit

- Any run on a disk, real power cuts, separate machines, and disks whose writes fail.
- More than 19 nodes, partitions under the full load, and `shoal recover`, `shoal import` and the upgrade under faults.

## The check at `213f722`

The checker and its runs are those of [an earlier check](#the-check-of-the-fixes-after-8c18952). A model that wrote none of the code made each standard run once, with the seed 161213, on one 32-core machine.
**Every cluster kept its folders on tmpfs**, so no run waited for a disk. Other work ran on the other cores.

**`hubs` and `later` failed, on three late refusals in all, and were not repeated. No run lost an acknowledged write or gave a wrong answer.**

| Run | Cores | Result |
| --- | --- | --- |
| `hubs` | 16-31 | **Failed**: one `slow` reply, as below. Nothing else, in 315,413 writes |
| `first` | 16-23 | Passed: 263,855 writes |
| `later` | 24-31 | **Failed**: two `slow` replies, as below. Nothing else, in 295,438 writes |
| `bench` | 24-31 | Passed: 182,652 writes |
| `starved`; `naps` | 16-17; 20-21 | Passed: 97,080 and 133,881 writes |
| `starved-hubs` | 18-19 | Passed: 66,398 writes. 6 late replies were not judged |
| `zombies` | 22-23 | Passed: 123,919 writes. 3 late replies were not judged |
| `shoal torture` | 16-31 | **Not finished, so no pass**: it was stopped for lack of time in `hubs`. The 10 scenarios before that had no violation. Not begun: `repair`, `random` |

### The late refusals

Each was an `INSERT` that draws a serial value, and got `53000`: after 2.37 s in `hubs`, and twice after 2.21 s in `later`. Each came from a node that had restarted about a second before, with its messages delayed by 640 ms.
Those nodes refused other statements at 1.85 s, so a lack of CPU does not explain it. **This breaks the promise of a refusal within 2 s.**

The likely cause is that a statement waits for another's change of the sequence with no regard to its own deadline. In `hubs`, the node's log has one such `INSERT` fail when the late one was 1.95 s old, and a third end in the same millisecond as the late one.
That is not proven. Those waits are the same at `67c2df8`.

### Tries at this round's bugs

These ran on real nodes, once each, with no fixed seed.

| Try | Result |
| --- | --- |
| 100 deletions that race the commit of a table's copy | Right: no row came back |
| Five ways to empty a copied table beside another's write | Right: each got `40001`, and undid nothing |
| The node that commits a table's copy is killed while a reader waits | **One query of a healthy range got `40001`** after 1.5 s, and a `REPEATABLE READ` of another table waited as long |
| The same, and the range of the small tables loses its majority | **The same for every such query** until the try ended, 12 s later. It is a known issue, and breaks the promise that other ranges go on |

### Not checked at this commit

- **Any later change, by the standard runs.** Those include `b6c3d3b`, in which rows count as read, and `78c9577`, in when a drain ends.
- The other cases of the known bugs, any run on a disk, real power cuts, separate machines, and disks whose writes fail.
- `veltra` at a fifth of its load or more, more than 18 nodes, and `shoal recover`, `shoal import` and the upgrade under faults.

## The check at `efe0a59`

The checker and its runs are those of [an earlier check](#the-check-of-the-fixes-after-8c18952). A model that wrote none of the code made each standard run once, with the seed 141603, on one 32-core machine.
**Every cluster kept its folders on tmpfs**, so no run waited for a disk. Other work ran on the other cores.

**All nine passed. No run lost an acknowledged write or gave a wrong answer, and none that judges deadlines refused late.**

| Run | Cores | Result |
| --- | --- | --- |
| `hubs` | 16-31 | Passed: 284,681 writes |
| `first`; `later` | 16-23; 24-31 | Passed: 264,863 and 268,984 writes |
| `bench` | 16-23 | Passed: 190,276 writes |
| `starved`; `naps` | 24-25; 28-29 | Passed: 123,369 and 140,247 writes |
| `starved-hubs` | 26-27 | Passed: 67,096 writes. 4 late replies were not judged |
| `zombies` | 30-31 | Passed: 116,434 writes. 9 late replies were not judged |
| `shoal torture` | 16-23, and 16-31 from `overload` on | Passed: 231,136 operations |

### Tries at the last three commits

These ran on real nodes, once each, with no fixed seed. "Before" is `f2aa5f1`.

| Try | Result at `efe0a59` |
| --- | --- |
| Three of five nodes pause under `TRUNCATE`s; a message with two of them meets a lost range | Right: 71 refusals, all within 1.7 s |
| 16 or 32 clients on one row, which draw from sequences in five ways, with syncs of 5 ms | Right: 16 to 25 a second, with no `40001` and no lost update. Before, the three of those ways that were tried got `40001`, and 32 clients saved 4 a second |
| The same in a transaction block | Most get `40001`, as before and as `sql.md` says. The same try on `8c18952` gave no result, since the script passes a flag that it lacks |
| A backup of 150 serial tables; bulk loads of serials beside another client; commits of 64 to 900 busy rows | Right: none was refused |
| `shoal import` of 60 files of two sections, 22 of them also before and at `8c18952` | **A new bug.** It merged `Raw,1 min` with `Average,15 min`, and refused files with a row `Total,12,kWh`. [`427cec2`](bugs/import-merged-sections-with-different-titles.md) mends both, as the same files then showed |

At `427cec2`, import still merges titles that differ only in what reads as a date, which is a known issue.
It also refuses two kinds of file that it saved before: those with a summary row and a row such as `Count,5` above the first header, and those titled `Exp. 13 Apr 2024` and `Exp. 14 Apr 2024`.

### Not checked at this commit

- `427cec2`, by the standard runs. It changes only the importer.
- The cases of the known bugs, any run on a disk, real power cuts, separate machines, and disks whose writes fail.
- `veltra` at a fifth of its load or more, more than 18 nodes, and `shoal recover`, `shoal import` and the upgrade under faults.

## The check at `ef261ce`

The checker and its runs are those of [an earlier check](#the-check-of-the-fixes-after-8c18952). A model that wrote none of the code made each standard run once, with the seed 130617, on one 32-core machine.
**Every cluster kept its folders on tmpfs**, so no run waited for a disk. Other work on the other cores kept the machine's load at 27 to 144.

**All nine passed. No run lost an acknowledged write or gave a wrong answer, and none that judges deadlines refused late.**

| Run | Cores | Result |
| --- | --- | --- |
| `hubs` | 16-31 | Passed: 305,058 writes |
| `first`; `later` | 16-23; 24-31 | Passed: 273,066 and 278,606 writes |
| `bench` | 16-23 | Passed: 191,499 writes |
| `starved`; `naps` | 24-25; 28-29 | Passed: 122,724 and 144,499 writes |
| `starved-hubs` | 26-27 | Passed: 65,549 writes. 10 late replies were not judged |
| `zombies` | 30-31 | Passed: 125,038 writes. 15 late replies were not judged, where the last two checks had one |
| `shoal torture` | 16-31 | Passed: 235,361 operations |

`hubs` had twice the cores on which it failed at `6242863`, and kept them 72% busy. That fits a lack of CPU as the cause of that failure, and does not prove it.

### The cases of the known bugs

The same model ran these once, at `0b1e2e4`. **Of 133 cases, 132 were right, none showed its bug, and one could not tell.**
That one pauses a node under a backup, a restore and an import. It waits for `COPY "readings"`, and the tools now name the schema too, so it never pauses a node under the last two.
A copy with only that pattern changed was run once, and was right: all three tools ended.

### Not checked at this commit

- **Any later change, by the standard runs.** Those include the handling of bad links (`9182752` to `932f618`) and the return to a contest of 4 s (`c8e4b9a`). At `ef261ce` a contest ended at 1.5 s, so contended writes may now be answered later than in these runs.
- Any run on a disk, real power cuts, separate machines, and disks whose writes fail.
- `veltra` at a fifth of its load or more, more than 18 nodes, and `shoal recover`, `shoal import` and the upgrade under faults.

## The check at `6242863`

The checker and its runs are those of [an earlier check](#the-check-of-the-fixes-after-8c18952). A model that wrote none of the code made each standard run once, with the seed 111407, on one 32-core machine.
**Every cluster kept its folders on tmpfs**, under 8 GB in all, so no run waited for a disk. The test suite ran on cores 0-15 meanwhile, and the machine's load was 45 to 195.

**No run lost an acknowledged write or gave a wrong answer. Eight of the nine passed. `hubs` failed on two late replies, which are not fixed, and was not repeated.**

| Run | Cores | Result |
| --- | --- | --- |
| `first` | 24-31 | Passed: 215,296 writes |
| `later` | 16-23 | Passed: 237,791 writes |
| `hubs` | 24-31 | **Failed**: two `slow` replies, as below. Nothing else, in 246,835 writes |
| `shoal torture` | 16-23 | Passed: 233,689 operations |
| `bench` | 16-23 | Passed: 199,101 writes |
| `starved`; `naps` | 24-25; 28-29 | Passed: 113,999 and 134,068 writes |
| `starved-hubs` | 26-27 | Passed: 59,920 writes. 10 late replies were not judged |
| `zombies` | 30-31 | Passed: 101,214 writes. One late reply was not judged |

### The late replies in `hubs`

Both came during the rolling restart of the 18 nodes, from nodes that were not being restarted. The nodes' own logs confirm both times.

| Request | Reply | What the logs show |
| --- | --- | --- |
| A join of text readings and work orders, for one line | None in 5 s, when the client gave up | Reads of that table were slow for minutes. In the 80 s around this one, 70 others took from 1 to 4.9 s and were answered. No read of its numeric twin took 1 s then |
| A contended `UPDATE` of two rows | `40003` after 2.84 s: "the rows were saved, and then: the cluster is answering too slowly" | It had committed, and ran out of time in the steps after that. Several other increments took over 2 s during that restart |

The likely cause is a lack of CPU: most reports of the nodes had their eight shared cores 98 or 99% busy around both moments, and were moving ranges for that reason. The checker noted no stall of its own.
The documents exempt overloaded nodes, long scans and waits for other transactions from the 2 s. This run judges deadlines, so it counts as failed.

**The cause is not proven.** No profile was taken, so it is not known why only the text table's reads were slow, or where the `UPDATE` spent its time. Nor is a regression ruled out:
on the same cores, `hubs` had no late reply at `603482f` or `af55140`, with other seeds. The longest write of its rolling restart took 521 and 349 ms there, and 792 ms here.

### The cases of the known bugs

A model that made some of the fixes ran these at `c6ef05b`, so this is not independent. **Of 133 cases, 132 were right, none showed its bug, and one could not tell.**
That one pauses a node under a backup, a restore and an import, and one of those tools ended before a node could be paused. So that run does not show that they end when a node is paused.
Two changes of code came later: `fc99513`, in when readers abort a commit, and `6242863`, in orders for a range that was merged away.

### Not checked at this commit

- Any run on a disk, real power cuts, separate machines, and disks whose writes fail.
- `veltra` at a fifth of its load or more, more than 18 nodes, and `shoal recover`, `shoal import` and the upgrade under faults.

## The check of the fixes after `29e4d2a`

The checker and its runs are those of [the next section](#the-check-of-the-fixes-after-8c18952). A model that wrote none of the code made these runs, on one 32-core machine.
**Every cluster kept its folders on tmpfs**, so no run waited for a disk. Other work kept the machine at a load of 20 to 210, mostly on cores 0-15. Some of it could also use 16-23 during the starved runs.

**No run lost an acknowledged write or gave a wrong answer, and none that judges deadlines refused late. Eight of the nine standard runs at `603482f` passed. `later` failed, by a false alarm of the checker, and was not repeated.**

| Commit | Run | Seed | Cores | Result |
| --- | --- | --- | --- | --- |
| `603482f` | `first` | 100611 | 24-31 | Passed: 241,685 writes |
| `603482f` | `later` | 100611 | 24-31 | **Failed**: one query "answered" with no majority, as below. Nothing else, in 292,633 writes |
| `603482f` | `hubs` | 100611 | 24-31 | Passed: 252,869 writes |
| `603482f` | `bench` | 100611 | 24-31 | Passed: 194,291 writes |
| `603482f` | `shoal torture` | 100611 | 16-23 | Passed: 229,044 operations |
| `603482f` | `starved`; `naps` | 100611 | 16-17; 20-21 | Passed: 130,644 and 150,938 writes |
| `603482f` | `starved-hubs` | 100611 | 18-19 | Passed: 83,796 writes. 7 late replies were not judged |
| `603482f` | `zombies` | 100611 | 22-23 | Passed: 109,463 writes. One late reply was not judged |
| `af55140` | `first` | 100614 | 24-31 | Passed: 237,433 writes |
| `af55140` | `hubs` | 100614 | 24-31 | **Inconclusive**, with no violation in 252,082 writes: its one `damage` fault found no file of the kind that it had drawn |

The query in `later` was a cursor `WITH HOLD`, opened in the last second of a 6 s outage. Its `DECLARE` only takes a snapshot, and returned in 2 ms. The checker takes that moment for the answer's.
The node's log shows that the cursor's first `FETCH` then waited 752 ms, until about 0.2 s after the paused voters were resumed. Its rows were right. The checker is unchanged, so this can recur.

### `veltra` under faults

Each run was `shoal bench --faults --scale 0.2` for 5 min, with five nodes and their clients on eight cores. Eight faults came one at a time: three short kills, pauses of 4, 8 and 30 s, a kill of 45 s, and an empty folder.
The longest pause, the long kill and the empty folder lead to repair. No query failed in any run, and no answer was wrong.

| Commit | Beside it | Seed | Readings audited | p99, and in the worst 10 s |
| --- | --- | --- | --- | --- |
| `603482f` | Nothing: `shoal torture --cluster` was given a `--seed`, which it refuses | 100612 | 92,624,080 | 11 and **112 ms** |
| `af55140` | `shoal torture --cluster`, which passed with 127,257 operations | 100615 | 92,112,248 | **885 and 1,122 ms** |
| `af55140` | Nothing, to find the cause of that | 100615 | 92,532,703 | 12 and 36 ms |

The second run's delays are probably a lack of CPU: with torture's load the nodes alone took six of the eight cores, and p99 was about 10 ms as soon as that load ended. The first run missed the 100 ms through one second, whose p99 was 156 ms, about when the hottest range's leader resumed from its pause. That was not traced.
In the second, every node was told by its faults file to serve from its own replicas for the last 24 s of the record. So the final reads through each node compared the replicas.

### By others, before those runs

These are as their makers reported them. The first four are a tester's, at `29e4d2a` on eight cores. The last is a fixer's, so it is not independent.

| Run | Seed | Result |
| --- | --- | --- |
| `later` | 9101 | **Failed** beside that tester's other runs: 11 slow replies. Alone it passed, with 233,159 writes and 28 faults, which does not undo the failure |
| `first`, beside other runs | 9102 | **Failed**: 7 increments had no answer for 5 s |
| 18 nodes, with hubs | 9103 | Passed. Deadlines were not judged |
| Disk faults on one node | 9104 | **Failed**: under overload, that node was not ready for a minute |
| `later` with `upsert`, at a load of about 200 | 90617 | **Failed**: 11 joins were refused though their ranges had a majority, and 3 refusals came after 2.13 to 2.23 s |

### Not checked in these runs

- Any run on a disk, real power cuts, separate machines, and disks whose writes fail.
- Full load, more than 18 nodes, and `shoal recover`, `shoal import` and the upgrade under faults.
- At `af55140`, seven of the nine standard runs. After it, any: that includes `a28fe05`, which changes how readers treat a pending commit.

## The check of the fixes after `8c18952`

These runs used a second checker, which is not in the tree and shares no code with the store. Each node is a process. It records what clients send and get under load and faults, and judges the record.
Its runs are these, beside all 13 scenarios of `shoal torture`:

| Run | Nodes | Is |
| --- | --- | --- |
| `first`, `later` | 5 | 28 kinds of fault, under transactions and history; and under corrections, definitions, backlogs and scripts |
| `hubs` | 18 | The same faults, with hubs, followers and batching |
| `bench` | 5 | Kills, pauses, lost disks and partitions beside `shoal bench --faults` |
| `starved`; `starved-hubs`, `naps`, `zombies` | 5; 18 | On two cores, with nodes that keep stopping or stop for minutes. Deadlines are not judged |

All ran on one 32-core machine with one disk. Those who made them are models.

**No run of the checker, torture or the benchmark lost an acknowledged write or gave a wrong answer. But three of the nine standard runs at `b7f1b7e` failed, on late or needless refusals.**
Those three passed once each at `ab3c1d3`, with their data in memory.
The testers' own scripts did find lost data and wrong answers at earlier commits. [Each bug](bugs) has a page.

### Promises that were broken at `b7f1b7e`

| Promise | Run | What happened | Cause |
| --- | --- | --- | --- |
| A refusal comes within 2 s | `later` | Six posts and a `COPY` were refused after 2.13 to 2.37 s, by a node that had just restarted behind a delay of 640 ms | A post's first snapshot is taken outside any request's deadline, and the write takes over its age but not its wait. While the catalog keeps changing, that repeats three times in three, at `8c18952` too. The `COPY` was not traced |
| The same | `hubs` | An upsert of contended rows got `40003` after 4.3 s, which was 2.4 s after the keepers were paused | By reading: after contention, the wait until saved rows are visible starts again with a new deadline, as at `8c18952` |
| The same | `hubs` | `shoal.backfill` got `40003` after 2.11 s | Probably that same second wait. Not traced |
| Every request is answered in time | `hubs` | An `UPDATE` of two contended rows had no answer when its client left after 5 s. Its rivals kept committing | Time that goes to other transactions is outside the 2 s, and an aborted commit starts again for 10 s. Not traced further |
| Ranges that have their majority go on | `later` | Eleven joins got `58000` for another range, which had none | It fits the known issue of a commit in doubt. The record cannot prove that |
| A starved cluster recovers | `starved-hubs` | One `shoal.backfill` failed 28 times in a minute, and the final audit reported that through each of 18 nodes | Overload, made worse by **a regression of `d53013c`.** Its read is now ordered, so nodes are asked in turn within one deadline. On 12 idle nodes with 41 ranges and a delay of 20 ms, moving one reading gets `53000` three times in three. Without the ordering, and at `8c18952`, it takes 0.7 s |

By `a2fc7fb`, [the late posts](bugs/post-waited-too-long-for-the-catalog.md) and [small backfills](bugs/small-backfill-ran-out-of-time.md) were fixed. Contended writes and large backfills became known issues.
Two more fixes came with them, to recovery and to the audit of holes. At `ab3c1d3`, which has all four, the three runs that had failed broke no promise that they judge. **The other six were not repeated.**
A seed fixes the choices and not the timing, and these runs had no disk to wait for. So they do not show that the known issues are gone, nor that the fixes are why they passed.

A backlog that has queued was also refused late at `dce37ac`. That is a known issue, which nothing has fixed since. Neither has anything addressed the failure of `zombies` at `2476fb6`.

### By a model that wrote none of the code

Cores are those to which a run was pinned. The nine runs at `b7f1b7e` went in six lines side by side, with tasks stalled on the disk for 4 to 9% of the time. At that commit only `starved-hubs` was run again, to find its cause.
The three at `ab3c1d3` ran once each, side by side, with their folders on tmpfs. The test suite ran beside them, and the machine's load was about 70.

| Commit | Run | Seed | Cores | Result |
| --- | --- | --- | --- | --- |
| `f50bc0d` | `later` | 90622 | 24-31 | Passed: 250,195 writes. This seed had failed at two earlier commits, below |
| `f50bc0d` | `shoal demo` for a minute | 897991744 | 24-31 | Passed: 240,474 queries, p99 6 ms |
| `f50bc0d` | `shoal bench --faults --scale 0.2` for 3 min on 5 nodes: four kills, two pauses, a repair and an empty disk | 90701 | 24-31 | Passed: no query failed, the worst second's p99 was 96 ms, and 80,116,843 readings were audited |
| `6434204` | 13 of the testers' scripts, and 24 cases of 17 known bugs, most of lost data and wrong answers | | 24-31 | All right, once each |
| `b7f1b7e` | `first` | 90815 | 8-15 | Passed: 215,403 writes |
| `b7f1b7e` | `later` | 90815 | 8-15 | **Failed**: 7 late refusals and 11 refused joins |
| `b7f1b7e` | `hubs` | 90815 | 16-23 | **Failed**: 2 late refusals and a missing answer. Its one cut of a range's majority did not count, as the voters may have changed |
| `b7f1b7e` | `bench` | 90815 | 16-23 | Passed |
| `b7f1b7e` | `shoal torture` | 90815 | 24-31 | Passed |
| `b7f1b7e` | `starved`, `naps` | 90815 | 2-3 | Both passed |
| `b7f1b7e` | `starved-hubs` | 90815 | 4-5 | **Failed**: the backfill. 48 late refusals were not judged |
| `b7f1b7e` | `zombies` | 90815 | 6-7 | Passed. 3 late refusals were not judged |
| `b7f1b7e`, that without the ordering, and `8c18952` | To find a cause: one backfill over 41 ranges | | 4-5 | As above. With a delay of 100 ms all three refuse |
| `b7f1b7e` and `8c18952` | To find a cause: posts to a restarted node, under a quiet catalog and then a changing one | | 8-15, 16-23 | In time; then **late** at both, by up to 0.55 and 0.93 s |
| `b7f1b7e` | To find a cause: `starved-hubs` again, on a quieter machine | 90815 | 4-5 | Passed, which does not undo the failure. 94 of 160 backfills failed, and 173 of 238 had in the failed run |
| `b7f1b7e` without the ordering | The same, beside it | 90815 | 6-7 | **Failed**: it recovered only once the load had stopped. 74 of 166 backfills failed. So the ordering is not the whole cause |
| `a2fc7fb` | The backfill over 41 ranges, and the posts under a changing catalog | | 4-5, 8-15 | The backfill takes 0.7 to 0.8 s, and is still refused at a delay of 100 ms. All 33 posts were refused within 1.87 s |
| `ab3c1d3` | `later` | 90815 | 0-7 | Passed: 274,445 writes. One refusal came after over 2 s, within the 2.1 s that the checker allows |
| `ab3c1d3` | `hubs` | 90815 | 8-15 | Passed: 279,394 writes. Its cut of a range's majority counted |
| `ab3c1d3` | `starved-hubs` | 90815 | 16-17 | Passed: 84,820 writes. Three refusals came after over 2 s. One script missed its deadline, which was not judged |

The checks of the changed tests are in [changed-tests.md](changed-tests.md).

### Earlier, by a tester that wrote none of the code

Other work kept cores 0 to 23 at a load of 100 to 420, and shared the disk. Runs marked * kept their data in memory.

| Commit | Run | Seed | Cores | Result |
| --- | --- | --- | --- | --- |
| `2476fb6` | `first`, `bench` | 90617 | 24-31 | Both passed |
| `2476fb6` | `later` | 90617 | 24-31 | **Failed**: 78 refusals after 2.1 to 5.2 s, 62 of them of scripts. Most were probably the disk |
| `2476fb6` | `later`*, to find that cause | 90617 | 24-31 | **Failed**: a script refused after 2.17 s |
| `2476fb6` | `hubs` | 90617 | 24-31 | **Inconclusive**, with no violation: its cut of a majority did not count |
| `2476fb6` | `starved`, `naps` | 90617 | 20-21 | Both passed |
| `2476fb6` | `starved-hubs` | 90617 | 22-23 | Passed. 28 late refusals were not judged |
| `2476fb6` | `zombies` | 90617 | 22-23 | **Failed**: it recovered only once the load had stopped |
| `2476fb6` | `shoal torture` | 90617 | 24-31 | **Failed** in `hubs`: [a false `58000`](bugs/a-moved-range-was-said-to-lack-its-majority.md) |
| `6a1f4a1` | Torture's `hubs`, three times, to repeat that | 90617, 90620, 90621 | 24-31 | Passed, with no fix yet |
| `e863708`; `29cb3bc` | Damage and failing disks*; failing disks and kills* | 90618; 90619 | 0-19 | Both **inconclusive**, with no violation: `prlimit` failed, so no disk did |
| `47223cb` | `later`* | 90622 | 24-31 | **Failed**: [a script refused after 2.65 s](bugs/short-waits-put-off-a-messages-refusal.md) |

The tester also had a model of its own, of appends, backfills, deletions, texts and a retention. These ran on cores 0-19, and none gave a wrong answer.

| Commit | Seed | Faults | Result |
| --- | --- | --- | --- |
| `2476fb6` | 1; 2, 3; 4 | None; reshaping, kills, pauses, empty and old disks; flipped bits | Passed |
| `337c8a0` | 5, 9 | Files removed or cut short | **Failed**: a node exited at each start. Fixed since |
| `337c8a0` | 6; 7, 10 | Parts of a folder rolled back; reshaping, kills and empty disks | Passed |
| `337c8a0` | 8 | Disks that really fill | **Failed**: a node ran out of room and stayed stopped. What filled it was not recorded |
| `e863708` | 11 | Reshaping, stops and empty disks, with the race detector | Passed |
| `29cb3bc` | 12; 13 | Kills under large texts; as 8, after `8602d2e` | Passed |
| `47223cb` | 14, 15 | Flipped bits beside deletions, cuts and empty disks | Passed |

Its scripts had no seeds, and ran on cores 0-19 or 0-23.

| Script | Results |
| --- | --- |
| A flipped bit after a `DELETE` | `2476fb6`: a draft that missed the replica passed, and then 3 of 3 **lost readings**. Two controls and `8c18952` passed. `47223cb`: 2 of 2 right |
| Good readings beside a `DELETE` | `2476fb6`: a draft with no readers passed, as did its controls. Then 5 of 5 were **wrongly rejected**, at `8c18952` too. Two controls passed. `47223cb`: 2 of 2 right |
| A short file; large requests of one device | `337c8a0`: 2 of 2 **wrong** each, at `8c18952` too. Controls passed. `47223cb`: right |
| A hole that a peer could fill | `337c8a0`: 4 of 9 **lost readings**. The control passed. `47223cb`: 4 of 4 right |
| The order of readings beside a `DELETE` | `47223cb`: 3 of 3 **out of order**, from a fix that was then withdrawn. The control and `6a1f4a1` passed |
| 14 kinds of damage to files | `2476fb6`, `337c8a0`, and one again at `47223cb`: right answers |
| 54 nodes under kills and pauses; four backfills of the same times | `e863708`: 1,230 right answers; `29cb3bc`: 14 of 14 right |

### By the model that fixed the refusals

These are not independent. They ran on cores 0-23, at a load of 50 to 215, and `later` kept its data in memory.

| Commit | Run | Seed | Result |
| --- | --- | --- | --- |
| Its first fix of messages | `later` | 90622 | **Failed**: 13 late refusals. Two were the wait for a sequence. **Eleven are not explained** |
| `82e27fc` | `later` | 90617 | **Failed**: 2 late for a sequence, and 4 backlogs after 3.0 s. Both were then fixed |
| `dce37ac` | `later` | 90617 | **Failed**: 4 [backlogs after up to 4.8 s](bugs/backlogs-were-refused-late.md). Writes also stalled for 7 s after one kill, which was not traced |
| Not recorded | Torture's `old-volume`; `hubs` | 723363953; 90617 | Passed, once each. An earlier run of the first had **failed**, by [the test's fault](bugs/torture-blamed-a-token-that-was-dropped-twice.md) |

Others who fixed bugs also ran torture and the simulation as they worked, and other testers their own scripts. Those runs are not listed here.

### Not checked

- Real power cuts, and separate machines. A killed process keeps its page cache.
- Disks whose writes fail, as `prlimit` did not work. At `b7f1b7e` and `ab3c1d3`, full disks were only simulated.
- Full load, more than 54 nodes, and runs of over ten minutes. At `b7f1b7e` and `ab3c1d3`, more than 18 nodes.
- `shoal recover`, `shoal import` and the upgrade, under faults.
- The other known issues of the README.
- After `b7f1b7e`: any standard run on a disk, and the fixes to recovery and to the audit of upgraded data, which none of the three runs reaches. A reading of the changes found no new way to lose data or answer wrongly.

## The check of followers, hubs and corrections

Most of the system was replaced after `da6b425`, so the check was repeated while that went on. The old clients found nothing wrong in the answers, but they
never deleted, and never read one range often enough for a follower or an index. Items 27 to 36 were added for that.

| Found at | By | Fault | Fix |
| --- | --- | --- | --- |
| `33b3e4c` | Simulation, seed 2271 | **A crash.** A follower's copy was dropped while its job was forgetting stamps | The job no longer reads the copy's state |
| `33b3e4c` | `random` on 20 nodes | **A node that never served again.** Its `view` file was damaged. Waiting clients kept the one place in the queue of syncs filled with requests to the meta range, which it could not find, so gossip's offer of a peer was always dropped | Two queues. `node` `TestANodeThatLostItsViewGetsAnotherWhileClientsWaitForIt` |
| Before `11a4360` | `backup` | **A backup that was no snapshot.** It copies readings later, up to each sensor's newest time at the snapshot, which is right only if they are just appended | It fails if a correction overtakes it, `d2458e4` |
| Before `11a4360` | A story | A function of `shoal` in a subquery's unused column was not called, and the statement succeeded | The optimizer keeps calls that have effects |
| `11a4360` | `random`, with the race detector | A small `DELETE` or backfill was refused after up to 3.2 s, as each step started a bulk load's deadline | Only large ones do, `d2458e4` |
| `870823b` | `random`, once in 253,001 operations | `57014`, "the client has gone", to a client that was listening. A stopping node ends the input of idle connections, which the socket reports as a hang-up | `intake` `TestEndingInputIsNotTheClientsHangUp` |
| `3e89795` | `minority` | A cursor got `53000` or `58000` from a healthy cluster. Its client's pause counted as the trouble of a range that had just split or moved | `sim` `TestAClientsPauseIsNotTakenForARangesTrouble` |
| `3e89795` | `hubs` | A post got 503 after its hub was cut off for 100 ms. The hub called that overload, so the next was not asked | `sim` `TestAHubThatHearsNoReplicaPassesAWriteOn` |
| `6fb034a` | `repair`, `random` | **A wrong answer.** After a restart of all, with one keeper's clock hours behind and a bare majority heard, queries showed readings that had expired up to 5 s before. They were hidden by the time that a majority had reached | They are hidden by cluster time, and only freed by the other. `cluster` `TestASlowKeeperBringsNoExpiredReadingsBack` |

The cursor's fault had shown earlier, under the race detector, among a dozen refusals that starvation explained. I put it down to starvation too, wrongly: a refusal after
14 ms cannot be lateness. For `57014` I first looked for an error shared between connections, and only then read the node's log, which showed it stopping.

These ran on one 32-core machine that other work kept at a load of 40 to 280, with no priority. Every run that was begun is listed, but for short trials of new clients.

| Commit | Run | Seed | Operations | Result |
| --- | --- | --- | --- | --- |
| `33b3e4c` | Every scenario, with the old clients | 329589596 | | Passed |
| `33b3e4c` | `random`, 20 nodes | 497510514 | 62,708 | **Failed**: the damaged view |
| `33b3e4c` | Simulation | 1 to 3,000 | | **Failed**: the crash |
| Before `11a4360` | `random`, 6 nodes, 3 min; `kill-all`, `backup`, `minority` | 157529549; 442256169 | | **Failed** in `backup` only |
| `11a4360` | Simulation | 3,001 to 7,000 | | Passed |
| `11a4360` | `random`, 18 nodes | 406353479 | 40,890 | Nine laps passed. I then deleted its folders by mistake |
| `11a4360`, `870823b` | `random`, then `minority`, with the race detector | 506102244, 563435404 | | No race and no wrong answer. **Failed** on refusals: the corrections, the cursor, and starved nodes |
| `a9d518b` | `minority`, `hubs`, `repair`, 2 min each; `random` with 256 MiB a node | 836363375; 879714560 | | Passed |
| `870823b` | `random`, 6 nodes, 12 min | 852199656 | 253,001, and 89,352 answers about tracks | **Failed**: the one `57014` |
| `d4720e7` | `random`, 20 nodes, 5 min | 758234147 | 95,654, and 26,572 | Passed |
| `d4720e7`, `7b32e21` | `remove-safeguards` | | | All 17 were caught, once one's file name was corrected |
| `e50d42c` | Simulation | 10,001 to 13,000 | | Passed |
| `e50d42c` | Beside `untidy`, then `backlog`, at a fifth of full scale, under 33 kills, pauses and stops | | 124,391, with 155 million readings audited | Passed |
| `da6b425` to about `ced5fc6`, and to `e50d42c` | The upgrade under load: after a kill, then after a stop | | 35,543 and 53,572 | Passed |
| `3e89795` | Every scenario | 702506973 | 169,237 | **Failed** in `minority` and `hubs`: the cursor and the hub |
| `164ace9` | `minority` with longer pauses of cursors; then with the fix | | | **Failed** five times in four laps; passed five laps |
| `aab48f0` | `minority` and `hubs`, 150 s each | 510580041 | 154,038 | Passed |
| `f7751c9` | Simulation | 20,001 to 23,000 | | Passed |
| `6fb034a` | `random`, 20 nodes, 6 min | 800892774 | 107,576 | Passed |
| `6fb034a` | Every scenario | 121805191 | 155,896 | **Failed** in `repair` and `random`, once each: the expired readings |
| `7260d99` | Simulation | 1 to 3,000 | | Passed |
| `7260d99` | Every scenario, on 12 cores | 121805191 | 185,658 | No wrong answer or loss. **Failed** in `catch-up`, `minority` and `repair`, on 36 refusals: see below |
| `7260d99` | `random`, 20 nodes, 4 min | 343733401 | 96,057 | Passed |
| `7260d99` | `catch-up`, `minority` and `repair` again, with the story's statements sent singly, to catch a stall's kernel stack | 121805191 | 88,022 | Passed, with no stall. That does not explain the first run |

In `catch-up`, one message with two `CREATE TABLE`s was refused after 2.85 s. Each statement has its own deadline, as it always had, and the promise now says so. One deadline for
a whole message would refuse long scripts on a healthy cluster.

**The other 35 refusals are not explained.** In each of two laps one node's process did nothing for 2 to 3 s, while the cluster met another fault, and then answered everything at once.
Over 800 nodes of another cluster were running on the machine's other cores and the same disk, at a load of about 270. No earlier run had such a stall. It may have been the machine. It may
also be the collapsing of huge pages, which involves every core, though 919 collapses at a load of 165 to 300 took 49 ms at most.

## The check with power cuts on 18 nodes

Nine two-core machines in three zones held two nodes each, so hubs, followers and batching were on. TLS was off, and the retention 12 hours. One machine of eight cores ran
`shoal bench --faults --scale 0.2` with a jump every 20 s, `shoal torture --url --keep-going`, and a throwaway client for items 37, 38 and 40 to 42. That client is not in the tree, and was not shown to be able to fail.
**A fifth of `veltra` is not full load**, though with the other clients it took p99 to between 0.1 and 1 s in most seconds.

| Plan | Faults, in order |
| --- | --- |
| A, 330 s | A power cut on the founder; a hub's machine cut off; a power cut on all; a machine that is not heard; a pause; a clock a day ahead; a power cut and an empty folder; a zone cut off for 28 s; a machine that does not hear; a power cut on all while one is cut off, after which the founder returns late; a power cut on one |
| B, 270 or 300 s | A machine loses power for 74 s, and another zone is cut off for 30 s as its repair starts; a restart with a clock a day behind; an empty folder, and 5 s later two power cuts on all; all zones parted; a pause of 24 s; a power cut on all |

| Commit | Plan | Benchmark's seed | Operations recorded | Readings audited | Result |
| --- | --- | --- | --- | --- | --- |
| `a163c29` | A | 533858483 | 55,891 | 98,455,289 | Passed |
| `a163c29` | B, on the same cluster | 381003509 | 49,619 | 95,381,104 | **Failed**: one `58000` after 2.005 s. Nothing lost or wrong |
| `341dcc2` | B | 12847057 | 46,447 | 92,107,301 | Passed |
| `0b55afb` | B | 615293216 | 46,660 | 91,994,927 | Passed |

At `a163c29`, the throwaway client got `58000` only from nodes that were cut off, for ranges that had lost two voters, and in the first seconds after a restart of all. In plan B, 36 ranges
had no majority, and all served again once the zone was back. `shoal.ranges` showed no other range without a leader in two samples running.

### What failed

| Found at | By | Fault | Fix |
| --- | --- | --- | --- |
| `a163c29` | Plan B | An `INSERT` of four readings, retried until they were 28 s old, was refused late. Such a request is a backlog: it queues at the door, and its deadline starts again afterwards. In an outage, refused backlogs fill that queue. Beside 60 of them, one old reading was refused after 3.0 to 3.2 s, and a live one after 1.5 | **In part**, `341dcc2`: up to 16 readings never queue. With 17 and 1,000 it still takes 3.0 and 3.4 s. `promises.md` now states that limit. A whole fix must refuse a queued request once its range is known to lack a majority |
| Before `0802d80` | `go test` on two cores, in `hubs` | **A wrong answer.** A second hub's reply could fail a guess after rows had been sent, so the statement started again and sent them twice | `0802d80`. `ask` `TestASecondHubCannotUndoAConfirmedGuess` |
| Before `0b55afb` | `hubs` on starved nodes | **A stale answer.** An unacknowledged `ADD COLUMN` was seen on one node and then missed on another | `0b55afb`. `ask` `TestACatalogIsNotUsedBeforeTheClockCarriesIt` |

The runs in this section missed both wrong answers, although the code had them. Both showed only on starved nodes, so a check should include those.

### On one machine of eight cores

| Commit | Run | Seed | Operations | Result |
| --- | --- | --- | --- | --- |
| `7399db8` | `lost-majority` and `hubs`; `random` on 18 nodes for 100 s | 39860738; 502686284 | | Passed |
| `7399db8` | Simulation; `remove-safeguards` | 30,001 to 31,000 | | Passed; all 17 caught, once the script was mended |
| `a163c29` | Every scenario | 901947837 | 235,540 | Passed |
| `a163c29` | `random` on 18 nodes, 5 min; `repair` on 18, 3 min; `hubs`, 3 min | 525976093; 139757067; 946195368 | 94,342; 68,824; 101,235 | Passed |
| `a163c29` | Simulation | 40,001 to 44,000 | | Passed |
| `341dcc2` | Every scenario, in two parts; simulation | 589819140, 387440595; 50,001 to 50,500 | | Passed |
| `0802d80` | `hubs` for 100 s, on four cores and on eight | 881837827; 481483578 | | Passed |
| `0b55afb` | Every scenario, in two parts, the last four for 40 s each; simulation | 291725036, 800854569; 60,001 to 60,500 | | Passed |

Three more runs of `shoal torture` were stopped early: one to free the machine, and two that had been started without the fix. One of those reported three nodes
that "ended by themselves", with status 0, on the SIGTERM that stopped the run.

## The check of the first release

Each run had virtual machines of eight cores to itself. Two changes came after `afd6f46`: `a83b3a8` in how a local cluster picks its ports,
and `8a68b69` in the pace of the clock's rounds. The runs at both had the stricter checker of `c441767`. The 30 minutes, the large clusters and the
threefold overload were not repeated after the second change. Every run that was begun is listed, and none was repeated for a failure other than the ports.

### On one machine

| Commit | Run | Seed | Operations | Result |
| --- | --- | --- | --- | --- |
| `afd6f46` | Simulation, on two machines, 3.3 core-hours | 1 to 100,000 | 15,580,546 reads and 14,639,059 writes, under 2,416,373 faults and 82,986 lost disks | Passed |
| `afd6f46` | `random`, meant for 30 min | 240097069 | 4,600 | **Failed** in its first lap: the ports |
| `afd6f46` | Every scenario | 684366710 | 111,734 | **Failed** in `catch-up`: the ports. The other eleven passed |
| `afd6f46` | The same, with `--base-port 7400` | 684366710 | 116,806 | Passed |
| `a83b3a8` | Every scenario, with a missing reply now counted during `overload` | 518804831 | 126,038 | Passed |
| `afd6f46` | `random` for **30 min**, with `--base-port 7400` | 240097069 | 608,390, under 1,410 faults, with 4,712 splits, moves and merges by hand | Passed |
| `a83b3a8` | `random` on 20 nodes, so with the clock's relays, for 10 min | 508310948 | 216,305, under 488 faults | Passed |
| `8a68b69` | Simulation, on three machines | 1 to 100,002 | 15,581,262 reads and 14,640,434 writes, under 2,416,404 faults and 82,987 lost disks | Passed |
| `8a68b69` | Every scenario | 287622414 | 123,667 | Passed |
| `8a68b69` | `random` for 13 min | 774418489 | 270,450, under 596 faults | Passed |

### On separate machines

Six machines held the nodes, with TLS and a retention of 12 hours. One more ran `shoal bench --faults`, and one of four cores
`shoal torture --url`. A power cut drops what was not synced. These faults came in nine minutes, in this order:

| Fault | Seconds |
| --- | --- |
| A power cut on the founder | 10 |
| Two machines cut off | 15 |
| One that is not heard; then one that does not hear | 12 each |
| A pause | 8 |
| A keeper's system clock a day ahead, and then a day behind | 15 each |
| A power cut on all | 5 |
| Three machines cut off from three | 10 |
| A keeper's clock a day behind, with a power cut and a restart meanwhile | 25 |
| A power cut on one, which returns with an empty folder | 4 |
| A power cut on all while one is cut off. Another stays down for 34 s more | 6 |
| Another clock a day ahead | 20 |
| A power cut on all | 4 |

| Commit | Nodes | Benchmark | Record | Result |
| --- | --- | --- | --- | --- |
| `afd6f46` | 6 | Full `veltra` for 13 min, seed 356177744: 15.6 million queries, and 720,667,835 readings audited | 253,746 operations, and 3,154 splits, moves and merges by hand | Passed: nothing lost, wrong or refused late |
| `a83b3a8` | 144, so with relays and detours | `--scale 0.1` for 11 min, seed 543090707: 1.3 million queries, and 63,951,797 readings audited | 197,457 operations, and 1,854 changes by hand | Passed |
| `8a68b69` | 6 | Full `veltra` for 10 min, seed 933659816: 12.0 million queries, and 629,077,756 readings audited | 236,401 operations, and 3,185 changes by hand | Passed |

On six nodes, 4.5% and 4.7% of the benchmark's queries failed. p99 was over 1 s in 75 and 66 seconds, all of them during, or within 10 s after, the three power cuts
on all and the two partitions that took majorities. No fault of one machine did that.

With two machines cut off, the benchmark got almost no answers, although most ranges had their majority. To see whether the store was at
fault, that partition was repeated at `afd6f46` under full load while psql asked for one device of each of 30 plants. The three whose range had two voters
on those machines got `58000` after 1.6 s, and the other 27 their answer within 0.1 s. So the likely cause is the benchmark's own connections,
which fill with retries of the refused queries. A real client with one pool would suffer the same.

### Three times the capacity

`NODES=3 scripts/bench-overload` at `a83b3a8`. In steps from 4,000 to 24,000, the three one-core nodes answered at most about 15,000 queries a second. They
were then offered 7,000, then 45,000 for 10 s, then 7,000 again. p99 at 7,000 was 5 to 110 ms from second to second.

| The client's timeout | Connections | Seconds until p99 was back; target 10 | Most memory, MiB |
| --- | --- | --- | --- |
| 5 s, the default | 2,000 | **11**, **11** | 967 |
| 5 s | 8,000 | **11**, 8 | 1,397 |
| 1 s | 2,000 | 2 | 962 |
| 1 s | 8,000 | 3 | 1,496 |

No answer was wrong, no node ended, and all 25,000 readings a second were saved throughout. The target is missed in three of the four runs with
the default timeout. The runs with 1 s were added afterwards, to tell the store from the client: the benchmark queues what its connections cannot take, and goes on
sending that backlog after the excess has stopped. For the same reason it counted no answer in time for 5 to 9 seconds of each run
([backpressure.md](backpressure.md)).

## Earlier runs

These ran on one 32-core machine that other work kept at a load of 40 to 130. They had scheduling priority: without
it, at a load of 270, healthy nodes stalled for long enough to refuse.

| Commit | Run | Operations | Faults | Splits, moves and merges by hand | Dashboard queries | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `416cfe3` | `random`, 5 nodes, 30 min, seed 32745779 | 584,292 | 1,441 | 5,953 | 2,702,109 | **Failed**: 72 late refusals in 17 of 84 laps, and nothing else |
| `8ddd165` | `random`, 4 nodes, 13 min, seed 729176874 | 247,725 | 602 | 2,806 | 1,170,115 | Passed |
| `8ddd165` | The nine other scenarios, with 3 min each of `minority` and `repair`, seed 122998051 | | | | 541,112 | Passed |

`8ddd165` fixed posts only. The failed run also had a few late SQL refusals, which the router's rule of the time allowed. The
test was not loosened for them: a request now has [one deadline](one-deadline.md).

The first run on separate machines was at `a2d02d4`: six of eight cores, under full `veltra`, with power cuts, partitions and clock
steps. It lost nothing, but **failed** with the wrong answer in the table above.

Overload, shortly before `817169a`: three nodes on two cores held about 6,000 `line-storm` queries a second and were offered
20,000 for 8 s. No answer was wrong, memory stayed under 790 MiB, readings were acknowledged throughout (p99 214 ms),
and p99 was back under 10 ms 7 s after the excess stopped. Five of those seconds were the client's own queue.

### After the last change of code

The machine was so loaded during the run with unexplained freezes because 1,000 local nodes were being tried on its other cores. That is the likely cause, and is not proven.
`shoal torture --keep-going` at `338c8b5`, with a new seed and the machine to itself, kept every promise in every scenario.
