# Roll-ups, backups and the bucket, tried together

I had written none of these. I read the code, tried its suspects through psql, and then ran random statements against an exact model.

## Found

| Fault | By | Then |
| --- | --- | --- |
| **Lost data.** `restore --table equipment` dropped the empty table with `CASCADE`, and made only plain views again. A roll-up that joined it went with its frozen buckets, and nothing was said | Reading, and then a cluster | A table of rows that is as the backup has it now stays. Otherwise the restore refuses. `TestRestoringATableNeverDropsARollupThatJoinsIt` |
| **Lost data.** A restore took a table for empty, and dropped it, when a mistaken retention hid all its readings. That ended the day in which they could be brought back | A cluster | It looks under the retention, in a transaction that it rolls back, and refuses. `TestARestoreDropsNoReadingsThatALongerRetentionWouldBringBack` |
| A leader that was over 30 s behind its log could mark a merged segment as free of deletions that it had not applied. A later flattening would show those readings again | Reading, for a like fault that a fuzzer had found | It first applies everything up to that stamp. **It was not reproduced, and has no test** |
| No random history of the store lasted the 30,000 stamps after which tombstones are joined | The same | One now jumps |

I also guessed that a range which nobody reads is never flattened, as it seldom closes a stamp. It was, after 30 s.

## What held

The model had two or three tables with text companions and up to three roll-ups each, under names with quotes, dots and the prefix `text_`. It wrote late readings, overwrote and deleted, renamed tables, columns and roll-ups,
changed and freed retentions, moved history to SeaweedFS and back, split, dropped, pruned and restarted. Three seeds ran for 23 minutes in all, with 133 backups, 63 whole restores and 85 of one table beside its renamed original.
Eight times the restored cluster took over. Every reading and bucket was right. No node was killed.

Overwriting a million readings in one statement took 2.3 s for 100 sensors and 1.6 for one, on a busy host.

## The migration

One node had readings that do not compress, written by 0.3.0. These are single runs on a busy host, in memory's file system.

| Readings | Before, MiB | Start | Migrated after | Disk until then | Disk at most |
| --- | --- | --- | --- | --- | --- |
| 4 million | 39 | 0.35 s | 1 s | 68 | Not watched |
| 40 million, over a week | 305 | 0.22 s | 5 s | 601 | 869, and falling after 96 s |

So the stop does not grow with the history. But the new files are then cut by day and merged, and a file stays until its deadline, a minute or so. **The extra disk is thus bounded by some minutes of writing, and not by a step's 32 MiB.**
A history that takes hours was not measured. A folder of 0.2.0 or earlier is still checked whole before it serves, as 0.3.0 did, so that stop does grow.

I read `storage/legacy` again for what could go. Each part serves history that is not yet migrated, which may be so for as long as a voter is down. [The reasons to keep it](segments.md#what-was-left-of-the-old-history) stand.

## The pinned folders

A build with coverage showed that opening those of 0.4.0 reads idle sensors, increments and sealed times, and replays seals, evictions, deletions and overwrites. They have no history in a bucket, and no unapplied Flatten, Reclaim or Adopt.
