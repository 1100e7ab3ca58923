# Sealed segments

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

## What rests on it

| Feature | How |
| --- | --- |
| Merging layers, and stored late readings | A `Replace` moves a sensor's sealed further layers to one **settled** layer, which exists only in segments and so needs no order. Like a `Reclaim`, it acts only if the sensor has had no correction since it was read, and counts as one. A `Delete` that was read before it must be refused and read again. The freed layers are used again, which ends the limit of 1,023 |
| The sensor list | A command evicts a sensor that is wholly sealed and long silent to a hidden row, with its newest time and value. A write that finds no column looks there, as it does for deleted sensors. A read that reaches back to a group's newest evicted time sees those rows as columns with nothing in memory |
| Roll-ups | While the readings exist, a roll-up is a query on their summaries, which may read past the hidden cutoff. Before they are freed, the leader writes its buckets to a segment of the view's own table, and commits that with a **frozen time**. Writes and corrections below it must be refused, also a silent sensor's ordinary backlog |
| Backups | At one snapshot `T`: each range's rows, its entries that were live at `T`, and what the view shows after their sealed times as one more segment. So entries need the stamp of their cut, and the simplest way is for the backup to be a cut itself. Files are skipped by id, never by stamp. A lease holds back the dropping of retired entries. A restore gives new deadlines, and must clear the catalog's bins |
| The bucket | A bin whose holder is a prefix, as one more `Source`. The census deletes objects only under the cluster's own prefix |

## The state of the patch

Its first line names its base commit. It has the format, the three commands, reads, merges, migration, placement, repair, deletion, scrubbing, draining and readiness, all switched on.

| Tested by | Result |
| --- | --- |
| Every random history of `internal/storage`, run again with cuts, seals, merges and deletions of files at random moments, on two replicas that crash, split and take snapshots | Passes 40 seeds of each. Seven rules were broken in turn, and each made it fail |
| A seeded simulation of overlapping censuses; models of the format and of merges; a failure and a power cut at each step of a copy | Pass. Four rules of the census were broken in turn, and each made it fail |
| Real nodes: every disk's segments lost in turn, all lost, a drain. The suites of `node`, `acceptance`, `backup` and `recovery` | Pass. Three files of `durability` make holes in Pebble, and now switch sealing off. `TestANodeThatItsOwnDataHasFilled...` failed in one run of three, and I have not found why |
| `shoal torture`, built with seals every 2 s and blocks of 16 readings | `kill-all`, `old-disk`, `old-volume`, `backup`, `repair` and `random` pass. `empty-disk` failed, and passes since readiness counts files. `catch-up` and `lost-majority` failed, on a host with a load average of 130: each had a plain query end with `72000` for a lost snapshot, and the first had three refusals for want of the clock at just over 3 s. None names a segment, but the cause is not known, and `lost-majority` passed once without the patch |

It must not land before these are done:

1. **Backpressure.** Nothing slows writers when seals fall behind or cannot be placed, so memory only grows. Backlogs should wait, and live writes get `53200` last. Sealing beside a flood has not been measured.
2. **`shoal recover`.** It must give up lost segments, by a `Replace` with nothing to add. After a recovery, unnamed files from before it must be set aside and not deleted. A revived replica may name files that are gone.
3. **Operators.** `shoal.segments`, metrics and alerts for files that are short or lost, for digests that differ and for overdue bytes. `Service.Findings` has the counts. Docs, sizing and the changelog.
4. **A full disk.** Dropping a table frees its files only after a census, which needs the ranges to commit. The discarding of a full node's replicas leaves `segments/` alone, and does not count it.
5. **Tests.** The power-cut harness and the simulation's model store know no seal. `shoal torture` needs a way to seal often without a special build. Folders of the two older releases have not been migrated, nor one with a hole.
6. **Reads.** A stalled local disk is not hedged, and a read holds its turn on a core while it waits for a holder. Remote frames are not cached, and a miss asks every node. `shift-review` from cold has not been measured.
7. **The balancer** should stop cutting and weighing by history, and bins should even out disks. Repair has no limit but its share of CPU.
8. New ranges should start as sealed, and the pulls, holes and doubts should move to one package for old folders.

Known weak spots of the design:

- Text dictionaries stay rows, so a sensor whose texts never repeat still makes its voters grow with history.
- The hour for which unnamed files are kept doubled the disk of the small migration above. It is bounded by an hour's merges, and a full disk ends it.
- A census moves every id through the meta leader: about 5 million at ten fleets. A digest for each bin would spare that.
- The list of entries is written with every save, and each seek passes over a table's entries. Both are small at 420 a line.
- A new node that waits hours for a repair is also kept from clients, since one address answers both questions.
