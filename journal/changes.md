# Feeds of changes, and alarms

Pollers by the last timestamp missed 289 of 782 spikes, a `bigserial` skipped rows that committed late, and deletions left no trace.
Of five forms that were tried with five drivers, only a function that waits and then returns worked in all with their defaults.

## Where the changes are kept

| Option | Verdict |
| --- | --- |
| Read the Raft logs | No. They are cut within a minute, and a position would be one index for each range, through splits and merges |
| Keep old versions of rows for longer, and compare two snapshots | No. Every save visits each unsettled row, and a reader would scan the table |
| The coordinator adds rows of a log table to each commit | No. It knows neither the commit's stamp nor, for a blind write, the old row |
| A hidden series for each sensor, with the stamp as its time | Not built. It would reuse segments, but doubles or triples the sensors in memory, and has no place for a deletion |
| **The applier writes hidden rows under the changed devices, by stamp** | Chosen. Splits, merges, snapshots, saves, rescue and limits to plants needed no new code. Expiry is an ordinary commit, so an old snapshot keeps its changes |

An intent has no stamp yet. Waiting until none is left would let a dead coordinator stop a feed, and a call could miss an acknowledged write. So an intent leaves a notice, which a reader settles as it would the intent.

A log by device takes a seek for each device to read. Each group therefore remembers which of its devices have logged since when. That is only in memory, and its first reader fills it.

## Turning a feed on

A commit that an older catalog admitted may still be on its way. For rows, the lock and barrier of `DROP` end those, and each later mutation says that it is logged.
No barrier stops readings, so there a command tells each range. The first reader sends it, which also covers new, truncated and recovered tables: nothing can be missed before the first position.

## A wrong guess: a stamp alone is a position

That held in every run. Reading `command.Yields` showed why it is false: after most of a range's machines reboot, a write that readers had passed keeps a stamp below their reads. See [the bug](bugs/feed-position-in-doubt.md).

## Readings

Figures are for one node on three shared cores, with `shoal bench --scale 1 --query-rate 200 --duration 16s`, so 500,000 readings a second. Each is one run.

| | Node's cores | Queries' p99 | Bytes a reading in Pebble's tables |
| --- | --- | --- | --- |
| No feed | 0.58 | 6.2 ms | |
| Logged, with names front-coded and all lists as differences | 0.69 | 7.0 ms | 6.2 |
| Logged, with names as steps of their numbers, and lists around their middle where that is smaller | 0.71 | 7.1 ms | 4.6 |
| The first, and followed by one `COPY` in psql, 0.3 s behind | 1.22 | 10.3 ms | |

The last two changes were measured only together. A backlog of 11 million is read at about a million a second.

An entry for each device and write was ruled out on paper: its key alone is over 20 bytes, and each sensor has a phase of its own. One for each command and plant works because every reader takes whole plants, so it does not matter which range has the entry.

The aim was 4 bytes. Within one post, the values of different devices take about 1.9 and their times 1.25, so the rest would need an earlier entry to predict from. Leaving out the values and reading them from the table fails once they are deleted or overwritten.

A deletion's values may be in a segment in a bucket, which the applier cannot wait for. Keeping tombstoned readings for the feed's whole period would stop flattening and purging for as long. Naming only the window leaves a reader wrong
when a late reading lands in it first. So the tombstones carry the values, which bounds a statement.

## Pages

Replicas cannot know where a page ends. If each sends a whole one, a backlog over N nodes moves N pages for each that is kept. The first round now asks each for a sixty-fourth, and later ones for a span of stamps. This was not measured on a large cluster.

## Waiting

A node reads once for all who wait for one feed, every 10 ms, and a reader that comes back to the end makes no read of its own. A push from the appliers would save about 5 ms, and need subscriptions that follow splits and moves.

With 1,000 readers of one feed, a change arrived in 18 ms at the median and 56 ms at p99, where the aim was 50. The main job's p99 went from 6.7 to 27 ms, and the nodes from 0.62 to 0.97 cores.
That is one run of `BenchmarkWaitingReaders`, on three nodes that shared three cores of a busy machine, at a twentieth of Veltra's size.

## Refreshed views

A lease would not stop a paused node's late commit, so the commit itself replaces a row of state, and fails if that is newer than its snapshot. With that, the node that refreshes needs no memory and no lease, and the meta range's leader will do.
It reads the stored keys again each time. A key is a digest of the row, so a view needs no primary key and may have equal rows.

`BenchmarkAlarms` has 5,000 rules, on the same three nodes. An alarm took about 155 ms at the median, and 279, 328 and 820 ms at p99 in three runs, the last with the machine at its busiest. Through a kill of the node that refreshes, the longest was 695 ms.
The main job's p99 was 9 to 1,442 ms beside it, by run. That was the machine: other programs and the hypervisor took up to half of those cores. In four alternating pairs it was as slow with no rules, and always with its generator.

| Run | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| 5,000 rules: p99 of queries, and of the generator's own delay, in ms | 79, 17 | 13, 4.1 | 12, 3.8 | 6.9, 1.8 |
| No rules: the same | 8.1, 3.1 | 7.3, 2.7 | 48, 11 | 219, 61 |
| The nodes' cores, with rules and without | 0.59, 0.43 | 0.52, 0.40 | 0.60, 0.38 | 0.54, 0.61 |

### An alarm that came twice

One run with a kill saw an alarm twice. The view gave a count of open orders, which was suspected and removed without proof. The other suspects were two refreshers at once, and a commit of unknown outcome that is repeated.

With the count put back, one of three runs failed again, and its feed had -1 with a count of 0 and 1 with a count of 1 in one commit, before the kill. Opening one order on an alarmed device fails it with no fault at all, and the orders' own feed has that order between the two rows.
Five runs in which no such order changed had no such pair. So the feed was right, and the benchmark's judge wrong. It has the count again, and tells a row that replaces a different one from a row that is told again.

The other suspects were tried with views whose rows may only come, or only rise: 2,170 `REFRESH` statements on all nodes beside the schedule, through 26 kills, pauses and reboots and 71 splits, merges and moves. No row came twice, or went back.

### Positions and faults of a minority

Those faults ended no position, and nor did eight kills that came 3 s after another machine's reboot. A rebooted machine allows for lost marks up to half a second past its first read of the clock, though.
Eight kills that came as soon as it served put stamps of two ranges in doubt, with never two machines down. No reader happened to hold such a position. A mark that is known to be made after the reboot could end that doubt sooner, which was not built.

## What undo would build on

- A backup that follows needs one position for each feed at its snapshot, which `feed.PositionOf` gives, and then stores pages as they are: entries are compressed and name no range.
- A restore to a moment applies entries up to a stamp. `FeedExpiry.Marks` relate stamps to wall time only every sixteenth of the period, so the follower should store `Snapshot.Now` with each page.
- Entries have the old values too. So within `changes`, a table can be taken back to a position with no backup, by applying them in reverse to its present rows.
- The log lacks definitions, sequences, rejected readings and frozen roll-ups, and a position ends at `TRUNCATE`. A follower must take those from the catalog, or a new backup.
