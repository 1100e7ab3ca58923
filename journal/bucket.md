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
| **Each sweep leaves a sign, which the catalog records. Beside a sign that it does not know, a cluster deletes nothing and says so** | Chosen |

A clone that drops data while its original has not run since the cloning is the same as a cluster that has moved, and does delete it.

## Reads

Blocks of 256 KiB are cached as files, and never synced, as frames check themselves. The first run of the tests gave `53000` for a stalled bucket: a request that has not *worked* for 200 ms ends after 1.85 s of waiting.
That would have ended honest queries of a slow bucket too. A wait for a bucket now counts as the request's work.

Four nodes on a busy host, 300 devices, 130 days in 115 objects, and 30 ms added to each request. Single runs:

| One sensor name | Cold | Requests | Cached |
| --- | --- | --- | --- |
| The line, an hour | 259 ms | 9 | 3 to 9 ms |
| The line, all by day | 1.9 s; 1.45 s once a file's last two blocks are fetched together | 157; more | 30 ms |
| One device, all its readings | 2.5 s | 522 | 49 to 64 ms |

Tables are loaded 32 files at once, but chunks one after another, and those are most of the time. Reading chunks ahead across files is the next step.
With the bucket stalled and 300 queries waiting for it, live queries through the same node took 3.4 ms on average, and none failed.

Not done: a test against Amazon's own S3, and a scrub of the bucket. A sweep finds only objects that are missing or have the wrong size.
