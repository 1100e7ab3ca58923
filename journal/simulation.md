# The seeded simulation

## What to run for real

The replica host, the log, the clock and the router all take time, network and disk as arguments, so they run
unchanged. Storage does not: it is Pebble and goroutines, which a seed cannot replay. It is replaced by a
model that keeps only the `machine` contract and fails the run when that is broken. The price is a second
implementation of the commands, about 200 lines, and no cover for real storage here.

## The checker

A general search for a serial order is exponential. Every write here appends its id to a list, so the last
read gives each list's order, and strict serializability becomes the absence of a cycle, in linear time.

A read counts as ending when it has its snapshot, not when its answer arrives. That is what the protocol
promises, and it lets a slow second read of the same snapshot expose a write stamped too low.

## Could it fail?

The first run of `remove-safeguards` reported ten of ten caught, and was wrong: three were "caught" by one seed
that failed with every safeguard in place. The script now first checks that the unchanged code passes. The
honest result was seven of ten in 1,000 seeds.

| Missed | Why | What now catches it |
| --- | --- | --- |
| Inheritance at a split, the maximum at a merge | The new range's first entry closes up to the clock plus the lead, which is nearly always as far as its parents had closed | A fault that gives one node another lead, and a check that each write's stamp is above all that any replica had closed |
| The old-disk check | A volume was only rolled back with all peers up, where a leader's heartbeat reveals it too | Two scripted cases: one leaves only the files as evidence, and one only an idle peer |

## What it found

| Seeds | Bug | Fix |
| --- | --- | --- |
| First 1,000 | An ordered read looped for ever when the local node held both ends of a span but not its middle. It hung the search, so the simulation now fails a loop that never waits | ceffed6 |
| 4 of 2,400 | A removal meant for a learner landed after its promotion and left two voters. One lost disk then ended the range | fcc7a5d |
| 2 of 20,000 | A voter that had not applied a split gave up its wide replica, and with it its copy of the right-hand pieces. With one bad disk, acknowledged writes were out of reach | 9af244c |
| 1 of 2,000, once disk losses were aimed at such moments | The same at a merge | 9af244c |
| 1 of 15,000 | A leader that had been cut off never stepped down, and refused its vote to a member that it had not heard of | e623a9f |
| Once refusals were timed | A node that could send but not hear looked alive, and a command that a leader sat on did not count as trouble | 76032ca |
| 1 of 100,032 | A stale voter followed a leader that its own members lacked, could not probe it, and refused pre-votes for ever | 0f9baa3 |
| 1 of about 30,000, once runs lost several disks | A node whose disk had been restored was made a keeper long after, and still counted as forgetful. One more lost disk stopped the clock for good | 5b8645b |
| Scripted | A leader whose network turned slow kept leading for most of a second: p99 156 ms | 6c1b59a |
| Scripted | `40003` where `58000` was true, and a paused node that was never suspected | b8d1575, 0ad9ba4 |

[Known bugs](known-bugs.md) has the test for each. No seed has shown a wrong answer from the stamping rules. Every serious bug was about who keeps data while
members change.

The timing of refusals was first a check that failed the seed. After those fixes it still failed 2 seeds in 5,000,
where trouble began, or a working node died, just as the two seconds ran out. Meeting it there would mean ending
healthy queries at 2 s. So for a while it was only counted. Since a request has one deadline (cfa03bc), it fails the seed again.

## The long run

Seeds 1 to 100,032 ran at 44c8699, on 192 cores, in under two minutes. None had a wrong answer or a lost write.
One (15980) left a range without a leader, and 131 refusals were late.

## Where it was blind

Those 100,032 seeds missed a loss of data that was already known ([catching up](catching-up.md)). The reasons:

| Blind spot | Change |
| --- | --- |
| Readings were archived only once their stamps were forgotten, 2 s or more into a run of 4 s | Most runs keep only 4 or 16 recent readings. A run now has about two snapshots that leave a replica without history |
| The loss needed one particular disk to go in one short window | A check after every save that two disks hold everything. With the fix removed, 2 of the first 200 seeds fail it |
| A run ended once a majority served | It ends once every replica is rebuilt, and may lose three disks in turn |
| The model served history that real storage would refuse | It asks for the same span and appends |

A model that is kinder than the real thing hides bugs without any sign. Counting how often each state is reached would have
shown the first row, so `TestSeeds` now fails if catching up, recent-only reads or disk losses become rare.

## Adoptions and batched posts

`TestAdoptions` has a client upload and adopt files beside seals and censuses, by the product's own rules. `TestPosts` has nine gateways whose posts wait for beats and for rounds of the clock's relays, which no random run had used.

| Seed | Found | Change |
| --- | --- | --- |
| 9, 13, 5002802 | A step of a restore that had expired, or met a migration, said `58000` though a majority had answered | It says `53000` |
| 5002833 | A voter restarted while it pulled a snapshot, and the sender waited 5 s for its next pull. Another voter's disk was old, so the range committed nothing meanwhile | A snapshot ends when its receiver shows a new run |
| 5002035 | The new test counted a bulk write's 2 s from its arrival. The promise counts from the outage | It counts from the last fault's start, if that is later |
| 5002414 | A bulk write was refused after 2.02 s. A node that holds one and then hands it back gives its successor a fresh 1.5 s | None. Without that, large writes fail whenever slow disks change a leader |

The second was there for every kind of client. Only this one waits for a slow leader, so only it noticed. Nothing else bounds how long a range with a majority may take to commit again, short of the 30 s at a run's end.

I also expected a repeated adoption to double readings once its first try had been merged and forgotten. On a real node the file was indeed named twice, but readers take equal times once, and the next merge dropped it.

About 13,000 further seeds from 5,000,000 on, with their shares of the variants, found nothing else. With 120 seeds, `remove-safeguards` missed four rules.
Seeds 223 to 489 catch those of a seal's cut and inputs and of a barrier's version. Only the clock's own tests catch a keeper's tenure, so the script now runs those too.

## Speed

A seed costs about 95 ms of one core. On ten cores it first cost 230 ms, because the heap is so small that the
collector ran all the time, so the test raises `GOGC`.

## The rules in detail, as of 0.6.0

### A run

For four simulated seconds, gateways write and resend readings, transactions append to rows, readers read random spans in every way, and operators split, merge and move ranges.
Most runs have a hot spot, which makes trees of read replicas. `TestCorrections` adds deletions and backfills, `TestSeals` the sealing, merging and deleting of segments, `TestAdoptions` a restore, and `TestPosts` posts that share beats. `TestBarriers` locks a table as `TRUNCATE` does.

`TestSeedsOfInterruptedCommits` aims its faults at the last steps of commits across ranges, and abandons one until its records have expired and are swept.

Faults overlap, and some are aimed at the first milliseconds of a change.

| Kind | Faults |
| --- | --- |
| Process | Kills and power cuts of any subset, stops, pauses, and absences long enough to need snapshots. A kill drops every unsynced write, and a power cut shared memory too, which ends the node's life |
| Network | Loss, delay, reordering, duplication, isolation, one-way and random partitions, a slow node |
| Time | A timer that freezes or runs at 0.3 to 10 times, a wall clock a day off |
| Disk | Slow syncs, a stall of all disks, late saves, failures, and up to three empty or rolled-back disks, each once the cluster has healed |
| Control | The meta range down, the clock's keepers replaced, an upgrade that is finalized during the run |

A whole machine is rolled back while all nodes that could expose it are silent, and hears only from those that missed the same time. `TestRollbacks` does that twice in every run.
Before an upgrade is finalized, a volume is rolled back only while its peers can be reached. An operator vouches for a node only if it waits for one that has lost its disk for good.

### What is checked

Then the faults end, and the cluster has 30 s to write to every device and read everything back. It then has as long
to heal: every range with at least three complete voters, none of them suspect, and no change under way, and every keeper answering.

- The clients' record is strictly serializable. Every write appends to a list, so the last read gives each list's order, and the check looks for a cycle. It uses no stamps.
- An acknowledged write is there once, a refused one never, and any other whole or not at all.
- Each read is answered for each of its devices once, in order if asked.
- Each snapshot shows exactly the writes stamped at or below it, unless the range now refuses its stamp, and has the catalog of that moment.
- A write gets one stamp on all replicas, above all that was closed, and storage is used by its contract.
- Every majority of a range's voters has each segment that it names.
- After every save, two disks hold the whole history of each device, unless the cluster is still healing from a loss.
- No replica meets a second history.
- No loop runs without waiting.
- Each `58000` comes within 2 s, from a node that was not paused and whose timer ran true.

#### Scripted cases

The package's other tests aim at one thing each, such as the loss of any node (reads under 100 ms, writes under 1 s), a dead coordinator or an old disk.
Their times are simulated, so their limits hold on a loaded machine too.
