# Trying access and upgrades as a newcomer

I had written neither. All of this ran on real nodes.

## Limits to plants, and the role `ingest`

One cluster had six plants, among them `p`, `p1` and `p10`, and a user who was limited to two. Another had only those two. The admin warmed the first one's caches, and the user's answers were compared with the second one's.

| Tried | Result |
| --- | --- |
| 54 kinds of statement, before and after sealing: roll-ups, joins, lateral and recursive queries, casts that fail on hidden rows, cursors, `COPY`, `UPDATE ... FROM` | 49 were the same, three got `42501`, and two are not supported |
| Each of 88 tables and views, searched for a hidden plant's name | Neither that user nor one of the role `ingest` saw it |
| Writes to other plants, by upserts, changed keys, `COPY`, posts and `shoal import` | All were refused |
| Equal posts on one connection, while its token changed, was limited, freed and dropped | Each was judged by the rights of its moment |
| Changes through `EXPLAIN ANALYZE`, `EXECUTE`, `COPY (...)` and cursors; passwords in scripts and in mistyped statements | Each change was in the audit log, and no password |

**Found by reading:** logins by HTTP and by SQL shared a node's 1,000 entries an hour, so a fleet of gateways hid an admin's login. They now count apart.

## Upgrades

| Tried | Result |
| --- | --- |
| One node of a 0.3.0 cluster gets this release | It logs both releases. Its folder cannot go back, as the manual says. Upgrading the others then lost nothing |
| `shoal status` and `shoal upgrade status` on a 0.3.0 cluster | **They said only that a column or a view did not exist.** They now name the cause |
| A rolling upgrade in which a node dies, with a backup by the older program, a replacement, a drain and finalizing | It went as the manual says |
| Afterwards the older program joins, starts on an upgraded folder, and starts on the drained one | Each exits and says why |

## Backups under kills

After [the fix](backup.md#a-restore-that-loses-its-node), one of three nodes was killed at a random moment of six backups and 22 restores. All succeeded, and each whole restore gave the source's answers.

## History's features together

A seeded script kept an exact model of numbers, texts and up to four roll-ups. It mixed late readings, overwrites, deletions, shorter retentions, renamings, splits, moves to a bucket and back, kills, backups and prunings.
Now and then it restored one of the last backups, whole or by table, and carried on from that. Five runs of 6 to 12 minutes ended with no difference, after 338 backups, 55 restores and 2,905 comparisons. Two also lost nodes' segments, and one recovered from a lost majority three times.

Two more runs did not end. I stopped one to spare the machine. In the other a backup that was interrupted as it started left its lock in the bucket, so `prune` refused, as it does for ten minutes after a kill.

Trying wrong addresses by hand showed that `PLACE/backups` was itself taken for a place, as its files have the names of manifests. That is now refused.
