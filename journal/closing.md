# Closing without the disk

## The problem

A stamp was closed only by a synced entry, so every reader waited for two disks. With every node's disk frozen for 300 ms every 3 s, query p99 went from 6 to 346 ms.

Closing needs a disk for one reason. A write in flight has a stamp, and nothing at or above that stamp can be closed until the write's fate is known. So any cure must let
a write **give way**: readers pass it, and it takes effect later. That decision is made while no disk works, so it is only in memory, and a restart can lose it.
The designs differ in what is then lost.

## Designs

| | Design | If memory is lost | Verdict |
| --- | --- | --- | --- |
| A | A lead longer than any stall | Nothing | Every write waits 1 s |
| B | Readers see what a majority has in memory | A reader has seen a write that vanishes | Breaks promise 2 |
| C | Close idle ranges outside the log, as CockroachDB does | Nothing | No range is idle under ingest |
| D | The leader closes alone, under a logged ceiling | Every failover leaves up to a ceiling of stamps unknown | Queries fail in each failover, and writes wait 1 s or the clock jumps |
| F | Writes are logged with no stamp, and marks in memory stamp them after the commit | Replicas have **applied** a write at different stamps | See below |
| M | Stamps stay as they are, and a map in memory gives the stamp to read for each snapshot | The map | A commit across ranges has one stamp in all of them, so a read would need two stamps |
| P | Writes are stamped in the log, as before. Marks in memory close, and may pass a late write, which a later entry then **postpones** | Only which snapshots missed that write | Chosen |

In F the forgettable decision is the stamp itself, for every write. A stamp decides results (`Expired`, a ready record's stamp), so a write could be answered only after a second sync,
a checkpoint could not be saved until its marks were logged, and a write that a reader has seen could expire when it is stamped again.

P turns that around. The usual decision, that a write keeps its stamp, is the default and needs no record. The rare one, to give way, is logged before anything is applied.
**Stamps, results and saved data stay a function of the committed log.** P also needs no logged ceiling, since the clock is one. So a range that is only read syncs nothing, and a stall may be of any length.

## Rules

A *mark* is `(term, index, closed)`: no entry after `index` is stamped at or below `closed`. A *postponement* is an entry that says the same of the entries between `index` and itself.
A *boundary* is a change to the range, or a new leader's opening.

| | Rule | Without it |
| --- | --- | --- |
| 1 | **Stamp.** A write gets `max(floor + 1, last, closed + 1)`, where `closed` is raised only by the log, postponements included. The leader raises each floor to the highest stamp that it has marked | A write lands under a mark. Raising the floors only saves time: rule 2 would postpone such a write |
| 2 | **Release.** A committed entry is applied only once the leader has released it. It does so if none of its marks has passed the entry's stamp, or once a postponement above all those marks is committed. A mark's index is the last released entry | A write that readers have passed is applied under them |
| 3 | **Whole steps.** The commit index that a leader saves, or puts in any one message, is at most what it has released, and never lies between a postponement or an opening and its index. Those entries are applied in one job. A deposed leader forgets what it had committed and not released. So every commit index, applied index, checkpoint and snapshot is a point that no later entry reaches back over | A lagging replica applies a write before it has the postponement |
| 4 | **Majority.** A mark counts once a majority of voters hold it in memory. A voter takes marks only from the leader of its current term, and only if it may follow that leader after a restart. The leader says whether the two of them are a majority. A replica or follower answers at `T` once it has applied the index of a counting mark with `closed >= T` | A deposed leader goes on closing |
| 5 | **Opening.** A new leader first asks a majority for their newest marks. They answer once its term is on their disks. Its first command, the *opening*, logs the newest as a postponement. Until that is committed it marks nothing, proposes nothing else, and releases only up to the last boundary | The new leader applies a write that readers have passed, or stamps under a mark |
| 6 | **Old marks.** An opening ignores marks from before the last opening in its log | A mark that never counted moves a write that the leader in between has released |
| 7 | **Bound.** A mark is at most 500 ticks above a value that its leader has read from the clock | Rule 8 has nothing to stand on |
| 8 | **Restart.** A node that has restarted reads the clock, and answers rule 5 with that value plus 500: it may have forgotten marks up to there. The opening closes up to the lowest such bound that a majority are within | A write is stamped under a forgotten mark |
| 9 | **Push.** If rule 10 applies, the clock is pushed past the bound before the opening is proposed | A write that was passed is acknowledged while a cut-off replica can still answer without it |
| 10 | **Uncertain stamps.** If unreleased writes lie under that bound, they keep their stamps, since they may have been applied. The opening then makes the stamps from the first of them to the bound unreadable in this range (`72000`). Pieces inherit those, and a merge takes both sides'. The last eight runs are kept apart. Such a write is answered as unknown, so that a repeat gets a stamp that is sure | A snapshot changes its answer |
| 11 | **No write under a reader.** A replica or follower that has shown a stamp as closed, and is then to apply a write at or below it, drops its data and takes a snapshot | Storage's caches and open views assume that a closed stamp never changes |
| 12 | **Log before going on.** Once a mark has passed a write, the leader's next entry is the postponement | A command that was worked out from a read without that write outlives the mark |
| 13 | **No command from an uncertain read.** A command that compares stamps with its snapshot (`Seen`, `Checked`) is refused if that is uncertain | It takes the write that it missed for one that it saw |
| 14 | **Pinned commands.** Only kinds that are known to be safe give way: readings, and row commands other than a `Decide` that makes a record ready or committed. No mark passes any other | A ready record's stamp leaves its range: the commit could lie under a read that found no record |
| 15 | **Changes.** A change to the range is preceded by an entry that logs the leader's marks, and no mark is made until it is applied, nor while the range is frozen, where an opening changes no stamp. So marks never cross a split, a merge or a change of voters | A piece, a merged range or a new majority does not know a mark |

Three more rules only save time.

| | Rule |
| --- | --- |
| 16 | A write is stamped far enough ahead for a usual commit, and is passed only when readers need that, at first in small steps. Each further postponement is given two to four times as long, so writes get through on any disk |
| 17 | Pinned commands, changes and hand-overs do not start while a majority's disks are stalled. So only one that is in flight as a stall begins can hold up readers |
| 18 | Keepers' ceilings are multiples of 500 ticks, and a read that hears more than a majority takes the lowest value that can still cover every earlier read. When all disks stall for over a second, the clock stands still, readers go on at that stamp, and writers wait |

## The four promises

1. **Durability** is untouched. A write is applied only when it is committed, and is answered only when it, and its postponement if it has one, is secure. Marks carry no data.
2. **One snapshot.** Suppose a replica answered at `T` without the write `W`, by a counting mark `m`. Then `W` lies after `m`'s index. In `m`'s term, rules 1 and 2 stamp it above `T`. The next opening to be committed
   heard from a majority, and so from a voter that took `m`, and took it before it answered (4, 5, 15). If that voter remembers, the opening postpones `W` above `T`. If not, `T` is within its bound (7, 8), and either `W` is stamped above the bound or `T` is unreadable wherever `W` is applied (10, 11).
   Conversely, a released write never moves: its leader makes no mark that passes it, older marks are ignored (6), and later ones have a higher index. So all answers at `T` agree.
3. **Freshness and order.** A write is acknowledged once it is released and the clock has reached its stamp, which no later leader changes. A later read has `T` at or above that, and by 2 sees it. If the write was passed and kept its stamp, the clock
   is beyond every mark that passed it before anybody can learn of it (9). Postponing moves all later entries too, so a sensor's readings keep their order.
4. **No majority, no answer.** A fresh stamp is closed only by a majority (4). Marks reach at most a lead ahead, as entries did.

No timer or wall clock takes part in any of these.

## The cases

| Case | What happens |
| --- | --- |
| All disks stall | Writes in flight are passed, and marks go on. When the disks return, one more entry postpones them. Past the keepers' ceilings, rule 18 applies |
| A failover | The survivors remember, so nothing is uncertain, and open snapshots keep their answers. Writes wait for the election, one round of messages and one sync. They wait for no ceiling |
| One restart during a partition | A holds a mark with B and is cut off, B restarts, and B and C elect. If writes were in flight, rule 10 refuses the stamps from those until 500 ticks after B's start. When A returns, rule 11 rebuilds it if it had passed one of them |
| A leader restarts at once | The opening waits up to 1 s for a third voter that is up, so two that remember make a majority |
| A power cut of all nodes | As one restart during a partition. A query that has shown nothing yet starts again at a newer stamp, also as the first of its transaction |
| Open snapshots and backups | They keep their answers, unless their stamp is uncertain, and then fail with `72000`. Older ones are not affected |
| Old disks | A replica on a disk that forgot neither votes nor takes marks. One that was rolled back unnoticed has restarted, and its bound comes from the clock, not from its disk |
| Splits, merges, moves | Rule 15. A piece's first leader opens as any other |
| Followers | They are sent counting marks in order with the entries, and obey rules 10 and 11 |
| Row versions | A version's stamp is from the log. Rule 13 covers those who compare it with a snapshot |
| Commits across ranges | Rule 14 keeps a ready record's stamp exact. An intent that is passed is harmless, since the commit lies above its `Decide` |
| The anchor, and the second round of `secure.go` | Both stay as they are. They delay only the answer to a write, since readers wait for no sync |
| Large clusters | Only writes are synced. With three voters, a follower knows that it and the leader are a majority, so a mark is one message each way, in frames that the nodes exchange anyway |
| The meta range | It is not read by stamps and makes no marks, so it needs no opening and no clock |

## Attacks

The rules were attacked on paper before they were built, and the code again afterwards. The core held.

| Attack | Answer |
| --- | --- |
| A lagging copy gets a write before it learns that the stamp is uncertain | An opening is a whole step too (3), and followers get the uncertain stamps with the step's first entry |
| A voter whose machine was rolled back has forgotten its *term*, and gives a deposed leader its majority | Marks pass the same check as appends (4) |
| A deposed leader's Raft has committed more than it released. Followers cut a commit index down to their own log | Both are in rule 3 |
| An opening in a frozen range makes the merged replicas differ | It changes nothing there (15) |
| A snapshot or a rebuild loses marks with no restart | They are kept with the replica's log, which outlives both |
| A passed `Resolve` keeps its stamp, and `Release` takes that for its floor | Its answer is "unknown" (10). Any new commit reads the clock, which rule 9 has pushed |
| A `Decide` that commits gives its stamp to intents that a split has moved away | It is pinned (14). This was a real hole in the first code |
| Uncertain stamps are pruned, and a `Seen` of an hour ago passes | They are never pruned, only joined |
| An estimate, a guess or a write's own stamp is no value that was read | Rule 7 uses only a finished read. A mark beyond it waits for one |
| A follower judges the majority by stale members | The leader judges (4) |
| Rule 11 costs a voter | It keeps its log, history and votes, and the majority that answered the opening is never affected |
| A recovery applies a tail whose marks are lost | It stamps that above all that the survivor has shown |
| An idle range's last write seems unreleased, which makes old snapshots uncertain | Commits are logged after a tick, and the opening takes the highest that any voter knows |
| The push is repeated for each node of a power cut | It is made only where writes were in flight. It can still add up to 500 ticks for each node that starts later than another's push |
| One fault makes stamps uncertain | Not while two voters remember. A test tries every subset of voters, with and without a partition |
| A machine is restored with its memory, and has synced nothing since | It forgets marks unnoticed. [Its timer now tells](bugs/restored-memory-forgets-marks.md), unless that was put forward |
| Rule 18's median hides no forgetful keeper | Nor did the usual round, which asks a bare majority |

## What building it found

- I expected the rules to fail first. But the first 3,000 seeds found only that a *remnant* applies the tail of its log without postponements that it never got. Only a recovery reads a remnant, and archived blocks hold no stamps, so the simulation now excuses exactly that.
- One member that declined each snapshot kept another from ever being offered one, because the pause between offers was kept for the range. Marks made that certain, where it had been rare. It is now kept for each node.
- Disks that all slowed down together cost ranges their leaders: each node's measure of itself ran ahead of its peers' reports. An election needs syncs, so readers then waited after all.
- Under real faults, the independent check found no wrong answer, but too many `72000`s. Joining runs that were within 30 s killed the snapshots between them. A `REPEATABLE READ` that began during the outage died in its first query, and now starts again.
- Batching's flag was never encoded, so the followers of a batched range had always answered at once. Batching is gone: it saved the syncs of closing, and there are none.

## Results

Six nodes on an idle 32-core EPYC with a real disk, full `veltra`, three runs of each in turn (`scripts/bench-event calm`). "After" also has the common tick, below.
The host kept the first run before waiting for CPU, so it is left out.

| | Before, `964a771b` | After |
| --- | --- | --- |
| Query p99, ms | 8.5, 8.8 | 7.7, 7.8, 8.3 |
| The store's cores | 10.3, 10.3 | 9.3, 9.4, 9.5 |
| Write p99, ms | 28, 29 | 30, 30, 32 |
| One client's changes a second on the hot line | 58, 64 | 79, 82, 83 |
| 200 nodes, which fill the machine: query p50, ms | 92, 96 | 104, 105, 160 |
| The same: write p99, and cores | 385, 397 on 23.7 | 418, 446, 602 on 24.0 |

`scripts/bench-event disk-stall`, one run each on 16 cores, gave these p99s in the worst 10 s:

| | Calm | Stalls of 300 ms | Stalls of 1 s |
| --- | --- | --- | --- |
| `aa28e93` | 8.7 | 350 | 1,065 |
| Marks | 5.0 | 4.5 | 5.6 |

**The write's wait did not get shorter,** which I had expected. A write waits for the tick, then for a margin that covers its commit, and for two rounds of the clock. Marks take nothing out of that sum; they only make a short margin harmless to readers.
A tick of 10 ms gave a write p50 of 14 where 15 ms gave 17, and 14,600 Raft frames a second where it gave 10,400, in single runs on a busy machine. Its p99 was 25, since one write in 100 is postponed. A p99 of 15 needs a tick of about 5 ms, and so three times the frames and syncs. I kept the cores.
Only a range whose clients wait for each change closes more often.

**At 200 nodes nothing was gained, and perhaps a little lost.** That machine is full with either, and not from closing.

What each smaller change gained by itself, in the simulation of the replica host:

| Change | Before | After |
| --- | --- | --- |
| All nodes tick at the same stamp. Five nodes that all lead: syncs a tick, and frames from each to each | 5.0 and 5.0 | 2.5 and 5.7 |
| A commit waits for the next frame, and its index for the next sync. One write to a range that is not read: frames, and a follower's syncs | 7.8 and 2 | 6.1 and 1 |
| A member that resumes is probed once in 75 ms, and takes an append that starts below its commit index. Entries sent for a backlog of 199 | 779, the useful ones after 100 ms | At most 398, within 30 ms |

The limit on ranges that catch up at once, reading past a replica that lags, and deleting log files in the background were not measured by themselves.
Copies now get their marks at different times from different voters, so in a slow network more of them changed feeders: 31 times where it had been 22. A longer pause after leaving a feeder that is only slow brought that to 19.

## Dropping each rule

`internal/tests/sim/remove-safeguards 300 closing` takes out one rule at a time.

| Caught by | Rules |
| --- | --- |
| A random seed of the whole cluster, below 100 | 2, 3, 4, 5, 8, 10, 15 |
| A scripted case of the whole cluster | 11, for replicas and for followers |
| A scripted case of the replica host, and no seed below 300 | 6, 7, 9, 12, 13, 14 |

The last six need a coincidence that the random run seldom makes, or commands that its model lacks, such as `Seen`. The tests of 12 and 14 check the rule itself, and not a wrong answer.

## Tests that changed

| Test | Change |
| --- | --- |
| The checks that a snapshot shows exactly its writes, in `sim` and `replica` | A write may be missed by *all* reads up to some stamp, if the range now refuses them. The check for cycles is unchanged. New: no replica applies a write at or below a stamp that it has been read at |
| `sim`: two tests of queued backlogs, and one of the directory, that slowed a range's readers by its disks | A pinned command is now in flight as the disks slow. Their limits are the same |
| `replica`: three tests that closed 10 to 100 s ahead of the clock | The hosts' clock leaps, and the clients' floors stay behind |
| `replica`: `TestLeadershipLeavesASlowNode`, `TestASlowDiskDoesNotKeepARangeFrozen` | They also write, since reads no longer touch a disk |
| `replica`: `TestTheLeadFollowsWhatReadersNeedUpToItsLimit`, `TestAFloodOfWritesWaitsOutsideTheLog` | The lead must grow by one delay, not three. The flood's writes yield, as readings do |
| `shoal torture`: a snapshot lasts 30 s | A transaction or cursor may lose it by rule 10, with that message, if a node was started again from 15 s before it began, in a scenario that may cost a majority. A plain statement never may |
| `TestBatching`, `replica/batching_test.go`, `TestNodesThatHaveGoneDoNotMakeAClusterLarge` | Gone with batching |

## Marks that outlast a process

Rule 10 failed four of eleven runs of the independent check, always after processes had been killed. Their machines had lost nothing.

| Option | Verdict |
| --- | --- |
| Show a write only once a majority has logged its commit, so that any other can be postponed | A second sync in every write's wait |
| A logged ceiling for marks | Narrows the window, and brings the disk back into the readers' path |
| Let a snapshot that has not read the range yet see the write | Another may have missed it, and the two then disagree on the order |
| A mapped file in the data folder | A store to a clean page waits for a frozen file system |
| **Shared memory**, named after the folder, and valid only for the run that the disk knows as its last | Chosen. A mark costs five stores more |

`shoal torture random` (seed 282658945) then lost a snapshot with no reboot and no old disk. What the run left behind gave the cause:

| Evidence | Shows |
| --- | --- |
| Node 3 had logged `started` three times, and its log knew two runs | One run was killed before its first sync, 200 ms after it began |
| Only node 3's shared memory had a bound of forgotten marks: 25044 | That run had left its own id there, which the disk did not know, so the next gave up the marks |
| Three openings made stamps unreadable up to exactly 25044, while node 2 stood still for 189 ms | The second voter that remembered could not answer |

`TestSnapshotsKeepTheirAnswersWhenVotersAreKilledAgainAsTheyStart` repeats that in the simulation. The memory now names both runs until the new one is synced.
The first fix named the old one only until a mark changed, but a start may drop a mark before its first sync. Going through every way in which the disk's last run can change found two more faults.
A run that takes a new id, because a peer shows that it went backward, left the old id in the memory. And a start that took the files for a copy cleared the marks for its new epoch, so that a restart
with `--trust-files` claimed to have forgotten nothing. That one could have changed a snapshot's answer.

Rule 8 thus applies only after a reboot, on an old disk, or in a container with a new `/dev/shm`. The bound of an earlier loss is kept there too.
Even then nothing is uncertain if the leader of the last opened term answers from the same run, since it made every mark since. That covers a power cut of all the other voters.
In the scripted case of every subset of voters, with and without a partition, kills now lose no snapshot. `shoal torture` allows a lost snapshot only within 15 s of a start on an old disk, while another voter may be missing.

One case is weaker. A folder that has run on another machine meanwhile, and is then started from its old copy on the first, trusts that machine's marks unless a peer exposes it. That is the known limit of a machine restored with its memory.

## Marks that need no answer

| | Rule | Without it |
| --- | --- | --- |
| 19 | A mark counts at once if a majority holds one of its term at most 50 ticks lower, it passes no write, and no postponement is in flight. An opening closes 50 ticks beyond the newest mark and beyond rule 8's bound, unless the last leader itself has answered | A new leader stamps a write under a mark that only the old one knew |

Such a mark says nothing that the log does not: every entry in flight has a floor at or above it. So the successor need only keep new writes away, and rule 1's raised floors are now needed for safety.
The price is that writes wait up to 50 ms longer after a failover. In the simulation, readers now wait 2 ms when their leader goes deaf.
I first forgot the 50 ticks above rule 8's bound, which a reader of the code found: a leader that is cut off can still read the clock.

Seeds below 100 catch a mark that passes a write, marks that shared memory loses, and a lost bound. Scripted cases catch the postponement, the successor's 50 ticks, and a voter that is taken for the last leader.

## When all disks are slow

The `58000`s of the independent check came while every sync took up to 2.4 s. In the simulation, slowing all disks in turn made reads fail with no other fault, for two reasons.

| Cause | Change | Slowest read, with syncs of 0.3 and 2.4 s |
| --- | --- | --- |
| A peer that had nothing to sync reported a quick disk, and was handed leadership | A leader leaves for its disk only if the range has just committed quickly without it | 1.5 s and errors, then 3 and 23 ms |
| Voters began a new term before the last one's syncs had ended: five terms and 1.6 s at 0.3 s | A voter waits three times as long as its own vote took to sync | An election takes one term |

Those errors were `53000`, so this is the likely cause of the `58000`s, and not a proven one. If a keeper also dies while syncs take over a second, reads can still wait for another keeper's sync.

## What is left

- Readers still wait for a disk if it stalls during an election, a change to the range or a pinned command. Commits across ranges pin one `Decide` each. That could yield too, if the coordinator took the stamp of the *answer* and `PendingFloor` left a margin.
- The log writes zeros ahead of batches of up to 32 KiB, so it writes most bytes twice. With half the syncs, that may no longer repay itself.
- The clock's rounds still have their own messages.

## The rules in detail, as of 0.6.0

### Stamps and the lead

| Step | Rule |
| --- | --- |
| Write | The receiving node reads the clock, and sends that *floor* with the write. The leader raises it to what it has closed |
| Stamp | When its entry is applied, the write gets `max(floor + 1, last, closed + 1)`. That depends on the log alone |
| Close | The leader sends a *mark*: no entry after this index is stamped at or below that stamp. It counts once a majority holds it in memory, or at once if it passes no write and they hold one at most 50 ticks lower |
| Acknowledge | The receiving node answers once the entry is synced on a [quorum](../docs/internals/replication.md#suspects), and the clock has reached the stamp |
| Read at `T` | Any replica with `oldest <= T <= closed` answers alone. One that is behind asks its leader to close `T` |

### When disks stall

| Case | Rule |
| --- | --- |
| A new leader | Its first entry, the *opening*, logs the newest mark that any of a majority holds. It also closes 50 ticks beyond that, unless the old leader has answered |
| A voter's process has restarted | It has forgotten nothing, since it keeps its marks [in `/dev/shm`](../docs/internals/formats/log.md#shared-memory) |
| Its machine has rebooted | No mark is over 500 ticks above the clock, so its first read of the clock bounds those that it forgot. If neither the old leader nor a majority remembers, the opening closes that far |
| Writes were in flight then | They may have been applied, so they keep their stamps, and the range refuses all stamps from those to that bound. A query that has returned nothing starts again, another statement gets `40001`, and an open snapshot `72000`. A copy that had passed such a write is rebuilt |
| A change to the range | The marks are logged before it, and none is made until it is applied, so no new piece or member lacks one |
| A command whose stamp counts elsewhere, such as the decision of a commit across ranges | No mark passes it |

Readers wait for the last two, and for elections. So changes, such commands and handovers do not start while a majority's disks are stalled.
