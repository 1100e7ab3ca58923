# Rejected readings in packs

**Problem.** A gateway with a wrong clock has all its readings rejected, and each was an ordinary row. One post of four million, on three nodes:

| | Reply | CPU on a follower | Peak memory on a follower | Table files |
| --- | --- | --- | --- | --- |
| Rejected, a row each | 32 s | 37 s | 2.0 GB | 314 MB |
| Rejected, in packs | 3.5 s | 1.5 s | 0.17 GB | 6.5 MB |
| The same, accepted | 3.0 s | 1.6 s | 0.11 GB | |

**Options.** Only the last was built.

| Design | Against it |
| --- | --- |
| A compact command, and compression in Pebble | Still a key, a lookup and an entry in memory for each reading |
| A series table with layers | Rejected readings come in any order and share times. They have two more columns, users delete them in transactions, and old folders hold them as rows |
| Packs in a second table | Scans must give primary key order, and key ranges and paging rely on it |
| **Packs among the rows, under their last row's key** | Chosen |

A pack is a leaf of the key order: no other key lies among its rows, and a seek for any of them lands on it. So it is expanded in one place for readers,
and unpacked in one place before a change. Intents, conflicts, the row cache, snapshots and old rows needed nothing.

Replicas prune deleted rows at different moments, so they may cut packs differently. That is harmless while no command's result depends on the cuts, which is
why expiry goes by a row's contents and not by a count of keys.

**Not solved.** A sensor that has one reading rejected in each request gets a pack of one. Appending to the last pack would mean moving its key on every write.

**Found on the way.** Counting four million rows failed with "answering too slowly". The scan of rows never yielded, so it was never seen to be long work.
