# What an hour shows that three minutes do not

## The problem

The only long run had grown from 8 to 30 GiB, at a scale that needs about 4. It had been starved of CPU, and runs of
two or three minutes did not grow. The suspects were the things that start late: archiving at 15.5 minutes, and expiry at 25.

## Three faults

Two soaks at scale 0.15 ran for 25 minutes, one calm and one starved, with a heap profile and the folders' sizes each minute.

**Ranges that had left a node stayed in its memory** (`2c025df`). The row cache's queue pointed at each group's cache, which is
a field of the group. So it kept the whole group alive, readings and all, until 256 MiB of newer rows pushed it out. A group's
readings are about 25 times its rows, which would level off near 30 GiB for six nodes. I found it by reading, and the calm soak agreed:
after 22 jumps of the hot spot, a node with 172,500 sensors held logs for about 350,000. It needs a range that is queried and
then moved, so it grows with moves and not with time. The queue now holds weak pointers.

My guess that starving would bring it out was wrong: the starved soak grew only a little faster. I did not get 30 GiB again, so that this
was the first run's cause is an inference.

**The Raft log was never cut** (`c4feea2`). I was not looking for this. The calm soak's logs grew by about 110 MB a minute, and the
starved one's did not. A replica with work pending is not saved, and each tick gave the leader of every range that was being read some work,
just before it looked for a replica to save. One such leader keeps the node's whole log, and a restart replays it. The tests of truncation
had no readers. The tick now looks first.

**All nodes expired in the same seconds** (`072a9b7`). Each step of expiry rewrites a partition. On a machine with little to spare, six nodes doing that
together took about one more core for 8 s, and queries queued for seconds. Each node now rounds its cutoff to a grid of its own.
With a month's retention the partition is tens of gigabytes, and it is no longer rewritten at all.

## After

A full-scale soak of 62 minutes at `66ebbac` had a flat p99 and flat folders ([the figures](figures-0.1.0.md#an-hour-long-soak)).
Memory rose from 9.3 to 14.1 GiB in the first 24 minutes, as the 15 minutes of readings and then the caches filled, and by 0.5 GiB in the next 38.

A later soak looked for that creep: six nodes at scale 0.1 for 62 minutes, on a busy machine, with a collection and a heap profile of each node every two minutes. From minute 20 to 60 the live heaps
grew by 1.4 MiB a minute in all, on 1.2 GiB. That is about the same share as before.

Two profiles cannot show it, as their sampling error is 20 MiB. A line fitted through all 21 for each function gives about 0.8 MiB a minute to followers' copies, and 0.5 to what queries
allocate and keep, which is the caches. Nothing else passes 0.05. Both are bounded, by shares of the [memory budget](memory-budget.md), and neither had reached its bound. So I found no leak,
but memory is not flat after an hour either. The first soak had no followers, so its creep was probably the caches. That is an inference: it was not profiled.

Two more ran for an hour on four nodes, at scale 0.05 with 400 queries a second and a retention of 17 minutes, on cores shared with tests. Figures are for all nodes, from minute 21 to 59.

| Build | Live heap, MiB | Its slope, MiB a minute | Resident, MiB |
| --- | --- | --- | --- |
| `754dfa4` | 586 to about 600 | 0.7 | 1,132 to about 1,160 |
| `82b54ec` | About 560 to 573 | 0.2 | 1,210 to 1,428 |

No function's line rose by 0.1 MiB a minute in either, so nothing was changed for it. In the first, the disk never levelled off: a table's first retention frees nothing for a day, and `scripts/soak` did not
say otherwise. It does now. In the second I freed by hand at minute 30. The folders then stayed at about 820 MB, and memory outside Go's heap rose by 144 MiB at once and by 60 more until the end. That is
within what Pebble's caches may take, 64 MiB a node, which expiry's compactions would fill. I did not confirm it, so resident memory has still not been seen flat.

## Why the disk held 4.5 bytes a reading

It is the short retention. A block goes only when all of it has expired, which is 5 minutes late on average, and deleting trails by 2 to 3
more. So "25 minutes" stores about 32. Each sensor also has about 150 bytes that do not depend on its age: rows, the log's raw
entries and stamps in the checkpoint, and an unfinished rollup. That split is from arithmetic. The totals are measured:

| `veltra`'s readings | Bytes a reading, without the Raft log | With it |
| --- | --- | --- |
| 12 minutes | 3.5 | 4.2 to 4.5 |
| A retention of 25 minutes, for each reading retained | 3.9 | 4.4 |
| 30 days of two lines, 8.1 billion readings | | 2.45 |

Packing the checkpoint's log entries and stamps, and compressing rows, might bring the first row to 2.9. It would change
the format for something that is gone within hours, so I left it.

## Three million readings a second

This had collapsed, and the suspect was that a node applies all its ranges on one goroutine. It was not that: applying takes about
120 ns a reading at that rate, which is a fifth of the goroutine's time. With cheaper decoding and applying, 24 cores kept up, but p99 was 214 to 659 ms.
The worst seconds were those in which the hot range split. I blamed the disk next, but imitating six nodes' logs and checkpoints left
a sync's p99 under 5 ms. After the changes that keep a flood of writes [out of the run queue](routing-overload.md), p99 was 41 and 53 ms.

At that rate a range is saved every 16 s, by the size of the log, and checkpoints are about two thirds of 200 to 600 MB written a second.
That grows until memory holds its 15 minutes, which no run has reached.
