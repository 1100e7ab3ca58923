# Old history in a bucket

## The problem

Thirteen months of `veltra` are 33 TB, which is 150 TB of disk with three copies and room for a repair. With 30 days on disk and the rest in a bucket it is 12 TB and 31 TB.

## The object store

`internal/system/objects` is a folder or S3, for backups too.

| Question | Choice | Why |
| --- | --- | --- |
| Library | minio-go | One module. The AWS SDK was not tried |
| Retries | Ours, with the library's off | Its source repeats a request, but not a body that is cut, and a list ends in silence when its context does. It has no limit for a stalled body, so each connection has a deadline that moves with every byte |
| Uploads | One request up to 4 GiB, with an MD5 | An upload in parts that is killed leaves them behind, unseen and paid for |
| A machine's role | Only with `AWS_EC2_METADATA_DISABLED=false` | On a plant's own machines, missing keys would otherwise show as a timeout |
| Test server | SeaweedFS, behind a proxy that fails, cuts, stalls and flips | It starts in 2.5 s. It names Unix sockets in `/tmp` by port number, so two servers need different ports even on different addresses |

## Where the mark lies

| Option | Verdict |
| --- | --- |
| The census finds files in the bucket, as it does on nodes | A reader would have to try nodes first, and one wrong listing would delete local copies |
| An object for each entry, with a deadline as files have | The pieces of a split range would each store the whole file |
| **One object for each id, and a command that gives an entry an archive's bin** | Chosen |

The leader uploads a file, reads all of it back, and commits `Archive`. That retires the entry and adds it again in the new bin, so the local copies go as any replaced file does, after snapshots, backups and the hour's grace.

Deleting needs no deadline. Only named files are uploaded, and an id that no range names is never named again. So the meta leader lists the bucket, then takes a census, and deletes what no range named, if all answered.
A file that comes back is written again under a new id, since a census may have condemned the old one's copies.

## Two clusters in one bucket

Each cluster writes and deletes under a random name. A restore gets a new one by setting `shoal.archive`. `shoal recover` takes a new one, since its folders may be copies, and since a revived replica may not know the newest objects.
I had planned a flag on the old place, and a function to lift it. Copying to the new place was less code, as a change of bucket needs that anyway. It costs a full copy after a recovery.

**That was not enough, and I had put it down as a caveat.** The independent check copied a stopped cluster and started it with `--trust-files`. The copy deleted all that the original had uploaded since.

| Option | Verdict |
| --- | --- |
| A new name at a start with `--trust-files` | Cloned machines need no flag |
| Delete only ids that this cluster has named | A `TRUNCATE` in the clone still takes the shared objects |
| Whoever renews a token first owns the place | The original may lose, and copy 31 TB for each clone |
| **Each sweep leaves a sign, which the catalog records. Beside a sign that it does not know, a cluster deletes nothing and says so** | Chosen at first, and kept to guard a running clone |

**That still lost data.** A clone that dropped a table before its original had run again looked like a cluster that had restarted, and deleted the objects. Nothing on the disks or in the bucket can tell the two apart.

| Option | Verdict |
| --- | --- |
| Wait for days before deleting | The original may be stopped for weeks |
| Compare host names, addresses and inodes | A drill that starts images of the machines in a closed network keeps all of them |
| Doubt after every stop of all nodes | Safe, but an upgrade or a restart of one node would need an operator each time |
| **Doubt unless some voter of the meta range still has the inode and the token in shared memory that the catalog records** | Chosen |

A cluster in doubt starts a new place, so the two copies never sweep each other's uploads. It leaves the earlier objects where they are, since a power cut must not copy 31 TB, and deletes none until `shoal.claim_archive()`.
The price is that a cluster whose machines all lost power leaks what expires until then, with a warning and an alert. Signs no longer lapse after 30 days, for the same reason that no wait is long enough.
An original can still delete what a clone that has never run names. The clone then shows `missing from the bucket`, and its reads of that fail.

### Clones that keep their memory, and power cuts

Three holes were left. A clone of suspended machines kept its sites. Two copies that ran on from one memory kept one sign, so each could sweep the other's uploads. And a power cut stopped all deleting.

**What no design can do.** Let a cluster be suspended, resumed at once, and told to drop a table. It must delete the objects, or every `DROP` leaks. Now let a copy of the suspended machines be put aside first.
The resumed cluster has the same memory, disks, clocks and replies from the bucket, as the copy has sent nothing. So it deletes them there too, and waking the copy is a rollback of the whole cluster. In the same way a start after a power cut is the start of a clone.

But making a clone takes time, and the promises already assume that most keepers' clocks are right.

| Option | Verdict |
| --- | --- |
| Delete nothing without an operator, but what has expired | It needs no sites or signs, but every `DROP`, merge and correction leaks |
| A lease in the bucket, by the bucket's clock | It needs no right clocks, but each outage of a plant's uplink would count as a clone |
| Each node watches its own clock for a gap | Clocks are set one after another, so some node has always stayed |
| **A site lapses unless it is asked for within a minute, by the asker's cluster time** | Chosen. All lapse in one round. A stop of all nodes for a minute now counts too |
| **A new sign every five minutes** | Chosen. It replaces the wait for earlier sweepers' signs, and an object goes no sooner than 15 minutes after it is found unnamed |
| **In a shared place, delete what has expired by the retention that the original last had** | Chosen. The other copy hides that too, and cannot lengthen its retention without running, which leaves a sign |

I nearly missed that a stopped copy freezes no roll-ups, and needs expired readings for that when it wakes. So roll-ups' retentions count too. An object does not name its table, so the longest of all archived tables is taken.
A table or roll-up with no retention therefore still needs `shoal.claim_archive()` after a power cut.

A clone is still taken for the original if its clocks show less than a minute. The copy that wakes later finds its own sites lapsed, deletes nothing that has not expired, and gives `58000` for what is gone.

## Reads

Blocks, at first of 256 KiB, are cached as files, and never synced, as frames check themselves. The first run of the tests gave `53000` for a stalled bucket: a request that has not *worked* for 200 ms ends after 1.85 s of waiting.
That would have ended honest queries of a slow bucket too. A wait for a bucket now counts as the request's work.

Four nodes on a busy host, 300 devices, 130 days in 115 objects, and 30 ms added to each request. Single runs:

| One sensor name | Cold | Requests | Cached |
| --- | --- | --- | --- |
| The line, an hour | 259 ms | 9 | 3 to 9 ms |
| The line, all by day | 1.9 s; 1.45 s once a file's last two blocks are fetched together | 157; more | 30 ms |
| One device, all its readings | 2.5 s | 522 | 49 to 64 ms |

With the bucket stalled and 300 queries waiting for it, live queries through the same node took 3.4 ms on average, and none failed.

### Reading ahead

Tables were loaded 32 files at once, but chunks one after another. A reader now fetches together the chunks that no summary can stand for, and the tables of 128 files. Blocks are 64 KiB, and neighbours share a request.
`scripts/bench-bucket`, cold, in ms: 384 devices for 13 months in 386 objects, 40 ms a request, with the server on the same 8 cores. These are single runs, and the changes were not timed apart unless the row says so.

| One sensor name | Before | Now |
| --- | --- | --- |
| The line, an hour; a day by five minutes | 208; 321 | 198; 249 |
| The line, all by day | 1,105 | 587 and 758 |
| By Berlin's days; by its weeks | 2,685; 2,179 | 1,954; 1,260 |
| One device, all by hour | 1,504 | 793 and 1,010 |
| Its readings above a limit | 6,702 | 9,324 with the smaller blocks. 1,334 to 1,644 once the reader guessed the limit from the summaries that had left it open |
| All its readings | Not timed | 11,425. 9,864 with reads joined across 96 KiB, and 4,633 once it kept its lead across the executor's seeks |

Uploads go eight at a time, which took that move from 138 s on a busy host to 21. A slow read is also hedged to the other replicas, so the last row fetches everything three times.

Not done: a test against Amazon's own S3, and a scrub of the bucket. A sweep finds only objects that are missing or have the wrong size.
