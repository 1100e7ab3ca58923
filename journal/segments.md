# Sealed segments

This is the design. [What is built](#what-is-built) says how far the code is.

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

A segment is immutable, and holds one table's readings for a span of devices. Its id is a *deadline* stamp and 64 random bits.

| Part | Holds |
| --- | --- |
| Frames | The file is cut into frames of 16 KiB. Each ends with a CRC-32C of its bytes, its number and the id. So any range of bytes can be checked by whoever holds, caches or copies it, with no knowledge of the rest, and a misplaced frame is caught |
| Run | One sensor name of up to 128 neighbouring devices. A run's chunks lie by hour, and within an hour by device. So an hour of a run is one read |
| Chunk | Up to 1,024 readings of one sensor. It ends on the hour once it has 128, and at midnight UTC once it has 16 |
| Chunk table | For each run: its devices, and each chunk's size and summary (count, sum, spread, extremes, ends). These are the hourly summaries |
| Day table | The same summaries, merged by device and UTC day. All of a sensor name's day tables lie together, near the end |
| Index | Each run's sensor, first and last device, times and places. It is the file's last bytes |

Times, values and the tables' columns all go through one integer codec: a predictor, and residuals in fixed-width or Rice codes.
A segment is at most about 256 MiB or 65,536 runs. Past that the writer starts another, at a device.

## Names

A range lists its segments. An entry has the id, the size, the table, the times, its **span** (the file's, clipped to the range's), its **bin** (where
the copies are) and **through** (the stamp of the view that it was written from). The list is replicated state. It has a key of its own, which a save writes only if it has changed.

- A split gives each piece the entries that overlap it, clipped. A merge joins the lists. Neither reads or writes a file, and a move copies none.
- An entry that is replaced or has expired is first **retired**, with the stamp of that command. Readers take only live entries, and the retired ones keep their files for views that are open and backups that are running.

| Command | Does | Changes nothing if |
| --- | --- | --- |
| `Cut` (24) | Notes `S`, the stamp below its own. Replicas keep the stamps of readings above `S` until the seal, whatever their oldest readable stamp. A later cut replaces it | |
| `Seal` (25) | Adds entries with through = `S`. Sets each sensor's **sealed time** to that of its newest reading at `S` | The pending cut is not `S`, the span is not the range's, or its stamp is above the ids' deadline |
| `Replace` (26) | Retires some entries and adds others that have the same readings, less those deleted. With nothing to add, it is expiry | An input is not live with exactly that span, or the deadline has passed |
| `Forget` (27) | Drops retired entries and spent tombstones below a stamp | |
| `Evict` (28) | Moves idle sensors from memory to [the list on disk](#the-sensor-list) | |
| `Adopt` (29) | Starts the [migration](#migration) | It has run |

A split, a merge or the drop of a table cancels the pending cut. Each command is harmless when repeated.

## Sealing

The range's leader seals every 15 minutes, or sooner at 32 MiB of unsealed readings or 64 layers on one sensor. A range with under 256 KiB waits up to a day.

1. It commits `Cut`.
2. It opens an ordinary view at `S`, and writes each sensor's readings after its sealed time, with corrections applied. It sums a hash of each sensor's name and readings.
3. It asks the other voters for the same digest of their own views. It needs a majority, itself included, and no voter that differs. A difference is an alert, and the
   voter in the minority is rebuilt. The digest is checked once more by reading the finished file, so neither one replica's memory nor the encoder can spoil everyone's copy.
4. It sends the file to the three nodes of a bin. Each checks the frames, syncs the file, renames it, syncs the folder and answers with its disk's epoch.
5. It commits `Seal`.

A block leaves memory at a fold, once it is old as today **and** ends at or before its sensor's sealed time. Readers take memory for all times after the last block that has left, and segments up to it,
as they do now. A reader below `S` already hides a sensor's newer readings by a time limit, wherever they lie. So a seal changes no answer at any stamp, and waits for no snapshot.
A reader loads the list after the column, and the applier publishes it before any block goes.

If no bin has three live nodes with room, sealing waits. Once a range has four times its usual unsealed bytes it seals to two nodes, if the cluster has no third that works: its log has only two then either.
When unsealed readings reach their share of memory, backlogs wait and then writes are refused with `53200`. Nothing unsealed is ever dropped.

## Merging

The leader merges four or more neighbouring segments of about one size, and a finished day into one segment for each line or 256 MiB. Slow ranges merge longer stretches, up to a sixteenth of the retention.
Outputs never cross such a stretch, so expiry drops whole files. A reading is written about three times: 15 minutes, 2 to 4 hours, a day.
Late readings make small segments that overlap an old day. They are merged with each other first, and with the day once they are an eighth of it, or it has tombstones.
A merge checks that counts and digests of its inputs and outputs agree. Its inputs are checksummed and the same for all, so it asks no voter.

## Placement, repair and deletion

The meta range maps **bins** to three nodes each, in different zones and machines. There are about five bins a node, so a node is in 16. They share few distinct triples: a repair or a new bin
prefers a triple that exists. A sealer takes the bin that shares most nodes with its voters, among those whose disks are not fuller than the mean by a tenth. So a range that has not moved reads its own disk.
Repair, draining and evening out disks all change only that map. No range's state knows a node.

One job, the **census**, drives both repair and deletion. The meta leader runs it every five minutes, and at once when a bin changes.

1. It takes a snapshot `T`, and reads every range's entries, live and retired, through the router. So each key is answered once, by a replica that has closed `T`.
2. It sends each node the ids of its bins, `T`, and the spans that did not answer.
3. The node fetches what it lacks or has found damaged, from the bin's other nodes, the newest first. Whatever those hold for the silent spans it fetches too.
4. The node deletes a file only if it is not listed, its deadline is below `T`, and its span met no silent one. No command can name it after that, so no timer is trusted.
   It waits an hour more, unless its disk is short, for the sake of `shoal recover`. After a recovery, unlisted files from before it are set aside and never deleted.
5. A node leaves a bin only once all the others have answered a census with nothing lacking, at a `T` above the deadline of any file sent under the old map.

A dead node is replaced in its bins after ten minutes, by different nodes for different bins. Each new holder pulls from two sources. A node with an emptied or old disk needs nothing special: it lacks files, and fetches them.
Each node scrubs its files once a month. A file that no holder has is listed in `shoal.segments` with an alert, and reads that need it fail with `58030` until an operator gives it up by a `Replace`.

## Reads

A reader finds the entries of its table, devices and window, and in each file the runs of its sensor. It uses day rows where they fit its buckets, then chunk rows, and decodes chunks only at edges.
Segments of one sensor overlap in time only after corrections. Summaries then just add up, and raw reads merge by time.

Frames come from the local file, or else from a holder by a ranged request, hedged to a second holder. A read of many devices first asks for all its ranges of all its files at once. Indexes and tables are cached decoded, and
remote frames as they are. Followers read in the same way, so they pull nothing. Any replica can answer any window, and `ErrHistoryMissing` goes.

## Corrections

Layers become a matter of memory only. A seal writes a corrected sensor's readings as the view shows them, merged and without the deleted. Applying it empties the sealed part of all that sensor's layers, layer 0 included,
and frees the empty ones. That ends the limit of 1,023 backfills. It also hides the stamps of late readings, so such a seal waits until no promised snapshot is below `S`. If memory cannot wait, older snapshots of that table fail with `72000`, as after a purge today.

A deletion gains exact windows for sealed readings, beside its tombstones on layers. They apply to a segment if their stamp is above its through, and at or below the reader's. That is right only if no late reading got into
the window since the deletion was read, so a deletion is refused and read again if the sensor has had a correction since, as a backfill is today. A tombstone remembers its snapshot, so a repeat is known. It is spent once no live segment below its stamp overlaps it.

**Stored late readings** are backfills by any writer. A layer lasts one seal, so their number stays small.

## The sensor list

A sensor that is wholly sealed and has been silent for a day is evicted to a hidden row: its newest time and value. A write that finds no column looks there, as it does for deleted sensors today, so the order needs no segment.
Each group keeps the newest evicted time for each table. A read that reaches back to it loads the group's rows through the row cache, and sees those sensors as columns with nothing in memory. Expiry deletes the rows.

## What rests on it

| Feature | How |
| --- | --- |
| Roll-ups | While the readings exist, a roll-up is a query on their summaries, so it is exact, fresh and follows corrections. Before they are hidden, the leader writes its buckets to a segment of the view's own table, with tables and no chunks, and commits that with a **frozen time**. Expiry waits for it. Below it, corrections are refused |
| Backups | At one snapshot: each range's rows, its unsealed readings as one more segment, and its entries. Files that the destination has are skipped by id. A lease in the meta range holds `Forget` back. Only finished days stay the same from night to night, so the second backup of a live cluster also sends one day |
| The bucket | A bin whose holder is a prefix. The file is uploaded, read back, and moved by a `Replace`. The census then drops the local copies. It deletes objects only under the cluster's own prefix, and a restore copies what it names |

## Migration

Old replicas archive at different moments, so they first need one boundary. Applying `Adopt` folds every column by the old rule, which depends only on the readings, and ends archiving to Pebble. It adds a **legacy entry** for each
table and partition, whose holders are the voters of that moment. From then on nothing pulls blocks, and a replica that moves leaves its old blocks to the census. One isolated reader serves those entries, locally or for a peer.

The leader then replaces them by segments, a partition and a line at a time, newest first. So the extra disk is one file a range. It reads the union of all holders' blocks, which have the same keys everywhere, and checks it
against the old rollups' counts. It waits for a silent holder until that is declared dead. A hole in the union becomes an entry with no file, which fails the reads that meet it. A kill at any step leaves an unnamed file or a legacy entry, and both are handled above.

## Crash points

| Crash or fault | Then |
| --- | --- |
| The leader, between `Cut` and `Seal` | The next one cuts again. The file is never named, and goes after its deadline |
| A holder, before its sync | It has not answered. It deletes drafts at its start |
| A holder's disk is lost or rolled back after it answered | Two copies are left, and the census repairs. An answer from an ended epoch does not count |
| `Seal` is delayed, by a paused leader, until the census has deleted the file | Its stamp is above that `T`, so above the deadline |
| `Seal` is committed and its answer lost | The leader never deletes a file itself. It sees the entry, or the census removes the file |
| A replica, after `Seal` and before its save | Its checkpoint has the readings, and the log has the command |
| A split or merge during a seal or a merge of files | The command changes nothing |
| A replica that lags reads a file that has been deleted | It has closed no fresh stamp. An old snapshot gets `72000` |
| A census from a deposed meta leader | What it lists was true at `T`, and a file that was unnamed past its deadline stays so. A node ignores one with an older map than it knows |
| All holders of a bin are down | Reads that need it fail by name. Writes, recent reads and other bins go on |
| A range loses its majority | Its span is silent, so its files are kept and repaired |

## Rooflines

Veltra has 500,000 readings a second, and a line has 1,500 devices, each with 750 readings an hour of a sensor name. The disk is taken at 0.2 ms and 1 GB/s.

| Measure | Limit | Design | Target |
| --- | --- | --- | --- |
| Bytes a reading | Entropy: 5.4 bits of jitter and 8.5 of noise, 1.73 bytes | 6 + 8.9 bits, and 0.4 of summaries: 1.9 | 2.0 |
| A cold line-hour, anywhere in the day | 2.1 MB, 2 ms | Two hours read (4.3 MB and 0.7 of tables), 1.7 million readings decoded at 6 ns: 16 ms | 30 ms |
| A cold line-day | | 24 rows a device, and the same edges: 20 ms | 100 ms |
| 13 months by day | 590,000 summaries of 25 bytes: 15 MB | 395 files of two reads each, side by side, and 40 ns a row: 0.1 s. Days of another zone need the 14 million hourly rows: 0.9 s | 1 s |
| Disk writes for history, three copies | 2.9 MB/s | Three passes: 9 MB/s | |
| CPU for sealing and merging | | Three passes at 30 ns: 0.05 cores for the fleet | |
| A lost node's voters | 0.9 GB of memory, and rows | As for a cluster with no history | 2 minutes |
| Repair on 12 nodes in 3 zones | The lost node's zone has 3 nodes left to write | 3 × 200 MiB/s. 8 TB take 4 hours | 480 MiB/s |
| Entries | | 420 a line, of 100 bytes. A census of ten fleets is 1.3 million ids, 30 MB | |

## Known weak spots

- Text dictionaries stay rows, so a sensor whose texts never repeat still makes its voters grow with history.
- Reads of history need a live holder as well as the range's majority. Three nodes that fail in three zones are likelier to share a bin than a range.
- Sealing is new work that writes depend on. If it stops, 0.6 MB a second stays in each of six nodes' memory, so an operator has an hour or two.

## What is built

Nothing yet.
