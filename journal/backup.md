# Backup: a short snapshot, then prefixes

> **Partly replaced.** A backup now copies [segments in place of prefixes](#segments-in-place-of-prefixes), and can [follow its cluster](undo.md).

## The problem

A backup must be one snapshot, and can take hours. Replicas keep stamps for 30 s, because every stamp that is kept
costs memory for each reading.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Pin the snapshot on every replica | Memory grows by 1.5 million stamped readings a second, and a pin must follow every split, move and restart |
| Copy each node's files | The copies are from different moments, and restore only to the same ranges and nodes |
| Read the rows and each sensor's newest time in one snapshot. Copy readings later, up to those times | Chosen |

It works because a sensor's readings only append: what a sensor held at the snapshot is exactly its readings up to
that time, whenever they are read. The backup is then an ordinary SQL client. It needs nothing from the replicas, can
retry a line on another node, and restores to a cluster of any size by `COPY`.

The test writes to two lines and a row table in a fixed order while ranges split, and slows the backup so that the
writer gets ahead. Any single snapshot has the three counts in that order and within one of each other.

## What it costs

Every reading passes through SQL uncompressed, and every backup is a full one. That suits hours or days of Veltra's
data. A month is 1.3 trillion readings, and would need the stored blocks to be copied as they are, incrementally.
The first step must also fit in a snapshot's life, which bounds the rows and sensors of a cluster that can be backed up.

## Many backups in one place

| Question | Choice | Why |
| --- | --- | --- |
| Sharing | Objects are named by their contents, and each manifest lists all that it needs | No chain of increments, so any backup can be deleted |
| A backup beside a pruning | Each puts a lock, and then looks for the other's | It needs no conditional write, which not every server has. Ages go by the store's clock |
| Users | One JSON value, imported in one change of the catalog | With statements, a token would exist for a moment without its limit to plants. The first test found the verifiers in the audit log, as a parameter |
| One table | It is dropped with `CASCADE` and made again with its views, in one transaction | Loading into the emptied table would meet its retention. At first any view stopped the restore |
| Another cluster's backup | Refused without `--take-over` | The independent check showed an empty replacement's nightly job making its backup the newest, after which a pruning deleted the real ones |

## Segments in place of prefixes

Corrections broke "readings only append", so any of them failed a backup. [Segments](segments.md) never change, which gives the same leisure.

| Option | Verdict |
| --- | --- |
| Parts by line and day, skipped if a digest is the same | Immune to merges. But the digest reads everything, and a correction during the copy still spoils it |
| The backup is a cut, and entries carry stamps | Each backup would seal every range, and merges mix the stamps |
| **Export what a reader uses: each layer's sealed time and tombstones, the unsealed readings, and then the newest list of files** | Chosen. It needs no new state in a range, and the storage model checks it at every step |
| The lease keeps retired entries | `DROP TABLE` retires nothing. So the lease is in the census, which reads it after its reports |

A merge gives old readings new ids, so skipping by id alone could store everything again. Each line therefore has a hash of its sensors' counts, ends and last deletions, and reuses the last backup's part if that is the same.
The counts also let a restore check each sensor. They cost a pass over all daily summaries, which is the part of a backup that grows with history: 950 million for 13 months of `veltra`, and 30 GB of reads if those are in a bucket.
That pass at first ran within the snapshot, whose stamps every replica must keep meanwhile. It now follows it, from the pages alone.

`scripts/bench-cold`, one run, 84 million readings on three nodes and eight cores: a backup took 0.7 s for 142 MiB, a second one 0.3 s for 117 KiB, and a restore 13 s.
At that rate 13 months of Veltra's would restore in about a month on those cores.

Segments hold deleted readings until they are merged, and a lease holds disk. So a backup now needs an admin, where a reader could take one.

## A restore that adopts the files

A backup's files have more than its snapshot: readings that were sealed later, deleted or expired, and layers of their own.

| Option | Verdict |
| --- | --- |
| Adopt every file, and rebuild layers and tombstones beside them | Readings after a sensor's sealed time, or of a sensor that the snapshot lacks, would appear once that sensor was written again |
| Nodes fetch the files from the backup | It would use all their links, but each needs the keys, and a folder is on one machine |
| **The program passes a file on if it has exactly the snapshot's readings, and writes the others again** | Chosen. The tables of days tell which. A cluster then needs only names, dictionaries and each sensor's last reading |

| Question | Choice | Why |
| --- | --- | --- |
| Order | Files, then sensors | A sensor appears whole at one stamp, behind a mark. The other order would let writes go on, but each file would change what open snapshots and caches show |
| Other writers | Refused until the table is whole | A write would uncover files that are half adopted. Before, one such reading failed the restore at its end |
| Ids | New, with the first 10 bytes kept | A census may have condemned the old id. The shared bytes make a second upload harmless, and let the next backup use the files that it has |
| Copies | The receiving node passes each MiB to all three holders | Writing it there first would be a fourth copy, and with one address all of it on one disk |

`scripts/bench-restore`, three runs: 3.5 billion readings in 3,567 MiB took 10.5, 16.5 and 18.0 s to restore into six nodes. That is 200 to 340 million a second, where replaying gave 7. The one disk wrote three copies, so 600 to 1,000 MiB/s, and `dd` got 330 to 1,700 MB/s of it.
At that rate 13 months of `veltra` take one to two days. All of it passes through the one machine that runs the program.

### Shapes that it was not tuned to

One range had 480,000 sensors in 20 lines, 8,000 lines of one sensor, 70,000 sensor names, and 600,000 texts that never repeat. The host was busy.

| Fault | Cause | Now |
| --- | --- | --- |
| One page's counts took 380 s | The indexes did not fit in the cache, and each sensor name loaded them again | A reader keeps them. Under 2 s |
| The manifest had 19 MB, and the small lines took 29 s to restore | Each line listed all the files that it shares | From 512 lines on, neighbours share a part: 1 MB, and 8 s |
| A merge still ran after eight minutes | It passed over its indexes once for each line of the range | Small lines go together |
| The final `count(*)` always got `53000` | A scan that pauses within every turn never reported its work, so it was ended as one that waits | A pause reports it |

A backup of all that still takes 11 s when nothing has changed, and up to 93 s beside merges.

## A restore that loses its node

One of 43 restores under faults ended with `conn closed`. Its first step, which makes the tables, was the only one with no retry, as a second try would have met the first one's views. It now drops those and starts again.
A test that loses the reply to each kind of write also covers a second gap: rows with no primary key were sent twice, and the final count then failed the restore. A repeated try now counts the table first.

I did not have one `--url` stand for all the nodes in `shoal.nodes`. Through a tunnel those addresses may lead to another cluster, and a restored one has the same passwords.
