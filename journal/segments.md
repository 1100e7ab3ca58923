# Sealed segments

> **Partly replaced.** Bins are gone. Since 0.5.0 each file lies [on its range's voters](history-on-voters.md). Files have since gained [cells and totals](summaries.md).

## The problem

History lies in Pebble by device, on every voter. So a cold line takes 1,500 seeks (0.5 to 1.6 s), a lost node of Veltra's would take 20 to 60 hours
to rebuild with its ranges one failure from refusing, age alone cuts lines apart, and every backup is a full one. Replicas must also cut blocks alike,
pull them from each other and doubt what they got, which is 1,500 lines of code.

## The idea

**Seal readings by stamp, straight from memory, while they are still there.** A segment holds all of a range's readings with stamps between two cuts.
A block stays in memory for 15.5 minutes after it ends, so sealing every 15 minutes costs next to no memory and needs no tier in between.
Pebble then holds only rows. A range's state is rows, memory and a list of names, and a snapshot carries all three.

| Option | Verdict |
| --- | --- |
| Keep Pebble as a stage, and seal its old partitions | Keeps the pulls, holes and doubts, and Pebble's rewriting of each partition. A new voter still needs up to a day of blocks |
| Seal finished blocks | Replicas must go on cutting blocks alike, and a silent sensor's last block is never sealed |
| Seal by time | A backlog or a wrong clock lands behind the line, and needs a second mechanism |
| Each voter writes its own file | No network, but history then moves with the range |
| Pebble's own tables, ingested or shared | Its blocks are rows of keys. We want columns and summaries, and 2.0 bytes |
| Parquet | 8-byte values with a general compressor. It stays a format for export |
| **Seal by stamp, from memory** | Chosen |

## The file

`internal/storage/segment`. The patch's `docs/internals/formats/segments.md` has the bytes.

| Part | Holds |
| --- | --- |
| Frames | 4 KiB each, with a CRC-32C of the bytes, their place and the file's random id. Whoever holds, caches or copies some can check them alone, and copies that are all damaged mend each other |
| Run | One sensor name of up to 128 neighbouring devices. Its chunks lie by hour, and within an hour by device. So an hour of a run is one read |
| Chunk | Up to 1,024 readings of one sensor. It ends on the hour once it has 128, and at midnight UTC once it has 16 |
| Chunk table, day table | For each run, by columns: each chunk's summary, and the same merged by device and UTC day |
| Index | Each run's sensor, devices, times and places. It is the file's last bytes |

Blocks' own packing would take 2.2 bytes a reading of `veltra` (arithmetic), as a straight line does not follow its drift for long. So chunks choose among five predictors, three of which are smoothers, and
store the misses in Rice codes. That gives up random access. A reader therefore decodes a chunk only as far as the window's end.

| Bytes a reading, all included | Pebble | Segment |
| --- | --- | --- |
| `veltra`: a day; two hours; 15 minutes. Its entropy is 1.73 | 2.5 | 1.90; 1.92; 2.08 |
| Three decimals with noise of ±0.5, and 20 ms of jitter | 2.4 | 2.09 |
| A constant; `float32` noise; full precision around 50, and around 0 | 1.1; 3.9; 7.7; 9.5 | 0.78; 3.13; 6.80; 8.87 |
| SKAB; NAB | 2.4; 4.9 | 1.84; 4.77 |

Writing takes 41 to 49 ns a reading, of which choosing the predictor is over a third, and reading it back to verify it 21 to 24.

## Names

`internal/storage/sealed`. A range's header lists its segments. An entry has the id, size, table, times, its **span** (the file's, clipped to the range's), its **bin** (where the copies should be) and its **deadline**,
the highest stamp at which a command can first name it. A split gives each piece the entries that overlap it, and a merge joins the lists. Neither touches a file, and a move copies none.
An entry that is replaced is first **retired**, which keeps its file for snapshots and backups that are in use.

| Command | Does | Changes nothing if |
| --- | --- | --- |
| `Cut` (24) | Notes a span and `S`, the stamp below its own. Replicas keep the stamps above `S` until the seal. A later cut replaces it, and a merge or a split inside it cancels it | |
| `Seal` (25) | Adds entries. Sets each sensor's **sealed time** to cover its readings at `S` | The cut is another, a file is named already, or the stamp is above a deadline |
| `Replace` (26) | Retires entries, adds others, and drops those retired long ago. With nothing to add, it is expiry | An input is not live exactly as given, or the stamp is above a deadline |

A command that gives up expired or deleted readings says so, and older snapshots of that table then fail with `72000`, as they do after a purge. The leader gives up only what no promised snapshot shows.

## Sealing

`internal/storage/seal_*.go` and `internal/control/segments/sealer.go`. The leader seals every 15 minutes, each range at its own period. It does so sooner once blocks stay in memory only for want of a seal.

1. It commits `Cut`.
2. It opens an ordinary view at `S`, and writes each column's readings after their sealed times. It reads the finished file back, and compares a digest and every summary.
3. The other voters make the same digest from their own views. It covers what `S` shows above the leader's cutoffs, so it does not depend on what each has purged. A majority must agree, and none differ.
4. The three nodes of a bin fetch the file and sync it. Another machine stands in for one that is down or full. Two do only while no third machine works, when the log has only two as well.
5. It commits `Seal`.

A block leaves memory at a fold, once it is old as today **and** ends by its sensor's sealed time. Readers take memory for all times after the last block that has left, and segments up to it.
A reader below `S` already hides a sensor's newer readings by a time limit, wherever they lie. So a seal changes no answer at any stamp, and waits for no snapshot.
A reader takes the newest list, after the column. A view of a range that has since split follows it to its successor for that.

Segments hold columns as memory does: a further layer is a series of its own, tombstones lie over both, and texts are codes. So no rule of corrections changes.

## Migration

**A sensor's first seal takes all its history, through the same view.** The state lists the spans that are sealed, and the rest go on archiving to Pebble. The leader migrates a few groups at a time.
The save after such a seal deletes the span's blocks. Three rules make that safe:

- A cut stops archiving in its span. The first seal needs a second cut at a higher stamp, so that Pebble has no reading above `S`.
- Every voter must give the digest, and one with a hole or a doubt gives none.
- A replica serves no pull of a span that it has sealed to a peer that has not.

The pulls and the audit stay, for what is not yet migrated. A range that is wholly sealed uses neither, nor do its read replicas.

## Merging

`sealed/merge.go` is a pure function of a table's entries. Eight segments of about one size are merged. A UTC day that has ended is merged into **final** ones, a line at a time. Days that are small together are joined by fours.
A short retention halves the day until it is a sixteenth of that, so expiry drops whole files. Late readings are cut out by day, and merged into a final segment once they are an eighth of it.
A segment with deleted readings is written again without them. In the model's test a line keeps one file a day and under 20 more, and a byte is written about three times.

## Placement, repair and deletion

Bins have since been given up: see [history-on-voters.md](history-on-voters.md).

`internal/control/segments`. The catalog maps bins to three nodes each, in different zones and machines. There are five bins a node. On 12 nodes they share at most 16 sets of three, and a lost node's files go from at least four
nodes to three. A sealer takes the bin that shares most nodes with its voters. The map says only where files should be: no deletion rests on it.

One job, the **census**, drives repair and deletion. The meta leader runs it every five minutes, and sooner when nodes change or files lack copies.

1. It reads the clock: `T`. Each node reports the files that it holds. It also commits an empty `Replace` above `T` in each range that it leads, and then reports what those name.
2. A file that is named is fetched by its bin's nodes that lack it, from whoever has it. So is one that a silent range may name.
3. A file is deleted everywhere only if nothing names it, its deadline is at most `T`, and ranges have answered for all its span. No command can name it after that, so no timer is trusted.
   A node with room waits an hour more, for the sake of `shoal recover`.
4. A copy outside the bin is deleted only if all the bin's nodes have reported theirs sound. A node obeys only the newest census that it has reported to, so two cannot each delete what the other counted on.

A dead node's bins go to others after ten minutes, and a displaced or draining one's at once. A drain ends only once the node holds nothing that is needed. A node is not ready until it has its bins' files, and a new one until all repairs have ended.

## Crash points

| Crash or fault | Then |
| --- | --- |
| The leader, between `Cut` and `Seal` | The next one cuts again. The file is never named, and goes after its deadline |
| A holder, before its sync | It has not answered. It deletes drafts at its start |
| A holder's disk is lost or rolled back | It reports fewer files, and the census repairs |
| `Seal` is delayed, by a paused leader, until the census has deleted the file | Its stamp is above that `T`, so above the deadline |
| `Seal` is committed and its answer lost | The leader deletes no file that it has proposed |
| A replica, after `Seal` and before its save | Its checkpoint and Pebble have the readings, and the log has the command |
| A split or merge during a seal or a merge of files | The command changes nothing |
| All of a bin's nodes are replaced, and one returns | Its files are named, so it is a source |
| The meta range loses the map | Files carry their bins in their names, and the census makes those again |
| No holder answers | Reads that need the file fail with `58000`, and name it. Writes and recent reads go on |
| A range loses its majority | Its span is silent, so its files are kept and repaired |

## Rooflines and measurements

A line has 1,500 devices, each with 750 readings an hour of a sensor name. The figures are medians of `BenchmarkDays` and `BenchmarkMonths` in the `segment` package, on one core of a busy host.
Cold means nothing in the process or in the machine's page cache. Its disk is virtual and quick, so a real one will add to them.

| Measure | Limit | I expected | Measured | Target |
| --- | --- | --- | --- | --- |
| A cold line-hour, anywhere in the day | 2.1 MB, 2 ms | 16 ms | 32 ms, and 22 warm. It was 44 while whole chunks were decoded, and summed through memory | 30 ms |
| A cold line-day | The same edges | 20 ms | 60 ms, before that change | 100 ms |
| The same in buckets of five minutes | 27 million readings | | 420 ms, before it too | |
| 13 months of a line by day | 590,000 summaries: 15 MB | 0.1 s | 0.28 s | 1 s |
| Disk writes for history, three copies | 2.9 MB/s | 9 MB/s | Not measured | |
| Repair on 12 nodes in 3 zones | The lost node's zone has 3 nodes left to write | 3 × 200 MiB/s | Not measured | 480 MiB/s |

Decoding, not the disk, is most of a line-hour. Its 36 reads also follow each other, which costs the 10 ms between cold and warm. Reading a line's runs ahead, and the vector kernels for the low bits, are the next steps.

Through SQL, four nodes held two lines for 27 hours (304 million readings), written by `aa28e93`. The patched program was killed five times as it migrated, and finished within about half a minute of its last start. Counts and sums were the same.
These are both lines at once, after a restart with the files evicted, three sensor names each, with a load average over 100:

| ms | `aa28e93` | Segments |
| --- | --- | --- |
| An hour, by device | 100 to 156 | 74 to 87 |
| 24 hours, by device | 576 to 789 | 56 to 65 |
| 24 hours, by five minutes | 512 to 866 | 421 to 654 |

## What the first design got wrong

It was attacked on paper before any of it was built.

| First design | Fault | Now |
| --- | --- | --- |
| A seal writes corrected sensors merged, and frees their layers | A `DELETE` read before a seal and applied after it brought readings back, a deleted tail lost the next write, and repeats lost their guard | Layers are sealed as they are. Merging them is a step of its own |
| Each node gets the ids of its bins, and deletes the rest | If all three holders were replaced, one that returned deleted the last copy | The census sees what nodes hold |
| The deadline is part of the id and the checksums | A restore would have to write every file again | It is only in the file's name |
| An `Adopt` command, and entries for old blocks with a reader for peers | Old blocks had no repair for days | The first seal is the migration, and the pulls stay until then |
| A voter whose digest differs is rebuilt | Honest voters expire at their own moments, and two can share a hole | The cutoffs travel with the request. A difference only stops the seal |
| Nothing made readiness wait for files | `shoal torture --scenario empty-disk` emptied three disks in turn, and lost segments. I had been warned, and had put it off | Readiness counts files |
| The length of a stretch follows the number of files | Merges changed that number, and never ended | Final segments are never cut |
| An increment's recovery archives by the usual rule | A cut suspends the rule | Increments say how many blocks stay |

## When seals fall behind

Readings leave memory only once they are sealed, so something must slow writers.

| Option | Verdict |
| --- | --- |
| Applying the log waits, as it did for Pebble | The seal is itself in the log, and live readings would wait too |
| Refuse at once | Each retry sends the whole command again, and a post gets 503 after 250 ms |
| Gossip each voter's backlog | Replicas hold the same readings, so the leader already knows. A voter with less memory than its leaders is guarded only by the usual `53200` |
| **The leader holds a backlog for up to 1 s** | Chosen. One range may use half of the node's allowance, so one that cannot be sealed stops no other |

A tenth of `flood` on three nodes and four cores took in 1.9 million readings a second before, and 2.0 with segments (one run each).

Reading the first version for this found three ways to stall for ever: a cut that outlived its leader kept every stamp, a range that could not finish its migration never sealed its migrated part again,
and voters that had expired more than their leader refused each digest for up to two minutes. So a failed seal now gives up its cut, and digests start at the catalog's freed time.

## Cold reads

`scripts/bench-cold`, through SQL, on three nodes and eight cores. Each figure is the first read of one of three lines after a restart.

| ms | At first | Now | Target |
| --- | --- | --- | --- |
| An hour, 2 hours back | | 16 to 23 | 30 |
| 9 hours back | 100 to 123 | 13 to 25 | 30 |
| 15 hours back | 13 to 24 | 16 to 17 | 30 |
| A day | 21 to 24 | 25 to 31 | 100 |

I expected to need read-ahead and vector kernels. The fault was the cache of blocks, whose rule came from Pebble, where copying ten hours cost little more than a seek. Making blocks from a segment costs about 25 ns a reading.
Now a line's first read fills nothing, and a long run waits for more misses. A stalled local disk is not hedged here, since the router already asks another replica.

**`shift-review` from cold misses its 25 ms.** With no warm-up at all, on six nodes and 32 cores, it overloaded the cluster: 1.6% and 3.0% of the queries of its first 40 s failed, and none was wrong. At 0.15 of its size, on three nodes, the worst 10 s had a p99 of 12 ms.
There, making blocks of segments was 6% of the CPU, building the index by time 14%, and reading blocks that had no index yet 14%. On five nodes and eight cores, at 5,100 queries a second, the worst 10 s had 1,384 ms before segments and 12 now (one run each, and other work lies between them). The next step is to build index pages straight from chunks.

## Idle sensors

| Option | Verdict |
| --- | --- |
| A command moves a silent sensor to a hidden row, and readers see such rows as columns | Not built. A batch lists its sensors before it knows the window, so every query would read those rows, or every caller would need a window |
| Load a column from its checkpoint when it is read | Not built. The hot path has no way to fail or wait |
| **Keep only its last reading** | Built, with the trim that [flattening](late-readings.md) needs anyway. 1,039 bytes of heap become 141, and 2,351 become 1,878 if no neighbour shares its name |

That still grew with every name, and a range that was no longer written never sealed again, so it trimmed nothing. What had stopped the first option was solved thus:

| Trouble | Answer |
| --- | --- |
| Readers would have to merge rows into live columns | Only whole columns leave, and a write brings the whole column back. Devices' names stay |
| A batch lists its sensors before it knows the window | A fragment's scope now tells its earliest time, and a group knows the newest that it has on disk. With no scope, all are loaded |
| Listing cannot fail | The batch keeps the error until its visit ends |
| A view may hold a group from before a sensor came back | The row stays, and memory wins |
| Replicas' groups differ | No answer depends on what has left. The random histories evict on one replica alone |
| Ordinary fleets would pay for one dead sensor | Nothing goes to disk until a range's idle ones take 1 MiB |

One node had 200,000 names that no two devices share, and 100,000 devices of five sensors. Its heap went from 409 MB to 41. A query of their last ten minutes went from 123 ms to 1, and one of all their readings from 184 ms to 1,900 for the
names, and from 47 to 510 for the devices. A live column's idle neighbours still take 141 bytes each.

## What was left of the old history

| Mechanism | Verdict |
| --- | --- |
| Read replicas' pulls, and the purge of deleted blocks | Deleted. Voters answer those reads, and the migration leaves deleted readings out |
| Voters' pulls, in favour of snapshots that carry blocks | Rejected. A month of a line would outlast the log, so a voter that fell behind would stay out until the migration ended, which waits for it |
| Voters' pulls, in favour of nothing | Rejected. Two snapshots in turn would leave blocks on one node |
| Doubts, in favour of the migration's digests | Rejected. A replica with a hidden hole would answer wrongly until then, and a difference would still need a pull |

So those stay, in `storage/legacy`, which does nothing for a sealed range, and which can go whole with the support for 0.3.0's folders.
`TestACopyPullsOnlyTheHistoryThatItsReadsKeepMissing`, `TestAWarmCopyPullsHistoryOnlyOnceThatPays` and the two tests of `Purge` went with their mechanisms. The audit's tests purge as 0.3.0 did, with a helper of their own.

## Tests

| By | Covers |
| --- | --- |
| Every random history of `internal/storage` | Cuts, seals, merges, exports and deletions of files at random moments, on two replicas that crash, split and take snapshots. Seven rules were broken in turn, and each made it fail |
| The power-cut harness | The same under real Raft, with one safe copy of each file, and with every voter's digest compared |
| A seeded simulation of overlapping censuses | Four rules were broken in turn, and each made it fail. |
| The cluster's simulation, in `TestSeals` | The real rules of the commands and of the census, with a model of the files, under all its faults |
| `acceptance` | Folders of three releases, killed five times as they migrate |
| `shoal torture` | Its nodes run with `--seal-soon` |

Two torture scenarios once ended a plain query with `72000`, on a host with a load average of 130. No message named a segment. They pass now that replication has changed how it keeps snapshots across crashes, but I never reproduced the failures, so that cause is a guess.

## Weak spots

- Text dictionaries stay rows, so a sensor whose texts never repeat still makes its voters grow with history.
- The hour for which unnamed files are kept doubled the disk of the small migration above. It is bounded by an hour's merges, and a full disk ends it.
- A census moves every id through the meta leader: about 5 million at ten fleets. A digest for each bin would spare that.
- A new node that waits hours for a repair is also kept from clients, since one address answers both questions.
- A migration takes at least a group of 128 devices at a time, and starts again if readings of its table are purged meanwhile.
