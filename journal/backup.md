# Backup: a short snapshot, then prefixes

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
