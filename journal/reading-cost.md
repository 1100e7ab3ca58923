# What a reading costs, from the client's bytes to a segment

This follows [The cost of a write](write-cost.md). The targets were 6 million readings a second on eight cores, 10 GiB for `veltra` with 25 minutes loaded,
a storm of changes on 1.25 times `veltra`'s cores, and a cold line's chart in 10 and 20 ms. **The first two are missed again.**

## Where a flood's time goes

`flood` at 0.3 of its fleet, for 20 s, with three nodes and the generator on four virtual cores of a busy host. Figures are ns a reading in all three copies, by `perf`.
The later run took 1,389 in all. But decoding lines, which did not change, was 17% quicker in it too. So its column is scaled to make that row equal.

| Part | `e40e609f` | After | Floor, an estimate |
| --- | --- | --- | --- |
| The client's socket | 115 | 119 | 80 |
| Decoding lines | 177 | 177 | 30 |
| Sorting and encoding | 77 | 67 | 20 |
| The rest of a post: HTTP, admission, two waits for the clock, routing | 294 | 281 | 60 |
| Links, Raft and its log | 293 | 273 | 100 |
| Decoding the command | 92 | 55 | 20 |
| Finding columns, and appending | 296 | 269 | 110 |
| Folds | 169 | 145 | 150 for both |
| Checkpoints | 171 | 124 | |
| Collecting and new memory | 100 | 48 | 100 with the next |
| Go's scheduler, and the rest | 135 | 115 | |
| **All** | **1,920** | **1,670** | **670**, or 740 by the review's count |
| Bytes allocated | about 340 | 160 to 210 | |

The cores are busy, so each must be given less to do. Six million allows 1,330 ns. Half of the time is spent for each post and not for each reading, about 200 µs of it.
That half is flat: no caller in it has over 1%, outside the kernel. Of finding columns, about half is waiting for 350 cache lines a post.

## Where a sensor's bytes go

One node with 1.2 million sensors and 25 minutes loaded, a minute after the load, in MiB. That is a sixth of `veltra`, with no read replicas.

| | Before | After |
| --- | --- | --- |
| Ended blocks | 653 | 553 |
| Open blocks, headers and logs | 595 | 578 |
| Stamps of folded readings | 70 | 44 |
| Caches and the rest of the live heap | 256 | 262 |
| Garbage, gaps in spans, and the runtime's tables | 357 | 272 |
| Pebble's memory, the program and the stock | 152 | 151 |
| **Resident** | **2,083** | **1,860** |

The second row now includes what the allocator rounds up. Some ranges were not yet sealed, and so still had all 26 minutes.
Ten GiB allows 1,707 a node with its read replicas. The last 15.5 minutes alone, at 2.1 bytes a reading, are 470.

## What was built

| Change | By itself |
| --- | --- |
| A log's entry has 32 bits each for its time, its value and its stamp, and so 13 bytes in place of 25. A reading that does not fit widens that log until its next fold. A tile's lists and its log are one object, and the log takes what the allocator adds | Applying allocates 61 bytes a live reading, from 90, and 26 a flooded one, from 43. Its time did not change |
| Sealed readings leave the start of a block once they are 15.5 minutes old, unless older ones are being read | Most of the first row above. A block had stayed for up to 10 minutes more |
| An Append whose entries have one width, and whose devices give only the bytes that differ | Decoding takes 18 ns a copy, from 31. In `BenchmarkRuns` a reading takes 7.3 bytes, from 10.6 |
| A spare bit on an open block's times and values | A live reading is encoded 1.9 times, from 3.2, and a flooded one 0.8, from 1.7, counting 12 for each block's start. It costs 13 bytes a sensor. Spare bits for young blocks alone reached 2.3 at best |
| A backlog's longer log lasts while the backlog does, and not for 10 s | Not measured alone |
| A column knows its unsealed bytes when it is published | Measuring them took 2.6% of a node after a load. Not measured again |
| A range lists its requests' records in memory, and opens Pebble only for a row that is not there | See below |
| A segment's writer yields within a run | A day of 128 devices took one step of 56 to 62 ms. The longest is now 7 to 10 |

| Full size, in turn, on 32 cores whose host withheld a third as much time again as they got, or more | `e40e609f` | `49fed951` |
| --- | --- | --- |
| `flood` for 30 s, million readings a second | 1.58, 2.07, 2.66 | 2.57, 2.82, 2.22 |
| Its allocation, MB/s | 526, 708, 860 | 475, 463, 463 |
| Its memory, GiB | 6.4, 7.4, 8.0 | 6.2, 6.3, 5.7 |
| `veltra` with 25 minutes loaded, GiB | 12.0, 12.5, 12.7 | 11.4, 11.7, 11.9 |
| Loading those, s | 115, 96, 91 | 88, 75, 68 |
| Its allocation while the load is sealed, MB/s | 339, 377, 419 | 368, 377, 362 |
| Its cores then | 10.8, 12.4, 12.8 | 13.7, 13.8, 12.1 |

Both had the older generator. The later build has other changes too, among them shorter rounds. The rates overlap, so only the bytes and the load's time are sure to have improved.
The main job's allocation in a steady state was not measured at full size. By arithmetic, applying takes 44 MB/s less of its 290.

## Changes to rows

A commit made three seeks, and not two: it read its own record twice. A first attempt has none, so a range now lists those that it has, and rebuilds the list from a snapshot or the disk.
A filter for each group would have had to scan its records again whenever it filled, on the applier.

At a tenth of the size on three nodes, with 4,000 queries and 400 changes a second, applying a change went from about 75 µs to 36, on a host that had also become quicker.
`order-storm` took 1.70 cores against `veltra`'s 1.28, and then 1.24 against 1.02: **1.33 times, and then 1.22**. Those are single runs. Full size, where read replicas apply each change too, was not run.
What is left is building joins' sides and classes again (6% of the storm), the statements themselves (5%), and applying (3.6%, of which a third is the row's own seek).

## A cold line's chart

One node on four cores, just after a restart, with 5 lines of 1,500 devices and 7 days. Figures are median ms, with the CPU's in brackets, of 12 days and 8 weeks. The first row has half as many, on a busier host.

| | A day by 5 minutes | A week by 30 |
| --- | --- | --- |
| Before | 30 (28) | 40 (34) |
| A last reading that memory repeats no longer keeps totals from the end of its run | 14.8 (14.4) | 17.9 (15.9) |
| Spare cores make the sheets of the line's next runs | 9.6 (14.0) | 16.1 (20.5) |
| And load its segments' tables side by side | 10.4 (15.2) | 12.8 (18.8) |

A restored or idle sensor keeps its last reading in memory, as its segment may have been given up. So that reading was not wanted of the segment, and its whole run was read device by device from there on.
The roster shows whether the segment has it. What is left is the window's start: each device's chunk is decoded for a few readings.

Windows that lie anywhere are as they were. Eight hours anywhere in 140, at 1,000 queries a second, take 2.9 of four cores and 470 MB/s, and an eighth of the queries get `53000`.
Each line's read has 3,000 edges of 4.5 µs, and shares none. Decoding one batch of values only once would save a tenth. Only readings laid out by time could save more, and that is a second copy.

## Collections and seals on one core

One node on one core had 170,000 sensors and 1,000 queries a second. It sealed its load through all of 28 s, on a ninth to a third of the core.
A second with only a seal had a p99 of 8 to 12 ms, one with a checkpoint too 9 to 35, and one with a collection 21 to 49. That is one run.
So **seals were not staggered further**: they go one at a time, and rest. A collection marks for 35 to 40 ms in slices of up to a tenth of its length so far, which is Go's rule. Few of its objects are columns'.

With 100 sensor names on each of 1,000 lines of 5 devices, the live heap went from 263 MB to 231. **Marking still takes 1.2 µs a column**, or 6% of that node's CPU.

## What did not work, or was not built

| Option | Verdict |
| --- | --- |
| Fewer objects make marking cheaper | Wrong. A column has 5 or 6, from over a dozen, but as many pointers. Hiding a version in its tile's object would end that, and would free memory that is in use as soon as somebody added a pointer to it |
| A second thread for each collection on one core | The worst seconds had 49, 22 and 16 ms, against 26, 20 and 16 |
| Prefetching only to the second cache | No change |
| Searching for each group's last device, and comparing four digests without a branch | 19.8 ns a reading to 18.2 when warm. Dropped |
| Integers from the command to the block, with no float between | About 8 ns a copy by counting, for a second path through appending and folding |
| Checkpoints that reuse commands | A command is by device, and takes 7.3 bytes where an increment takes 3. It would be a longer log |
| Headers of 40 bytes | What they gave up would move to the payload, and save no memory |
