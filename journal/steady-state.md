# The steady state: full memory, seals and months of segments

## The problem

Nearly every run had two minutes loaded and lasted 25 s. So memory was a tenth full, and no run met a checkpoint, a seal or a merge. One with 22 minutes loaded had a p99 of 3 s for
its first 12 s, on a starved host. It wrote 83 to 147 MB/s for 40 s, and took 13.9 GiB.

I watched runs of a third to half of `veltra` second by second: p99, memory, and the growth of each kind of file. A twentieth of it ran for half an hour with the real periods. A build with a seal every 8 s stood for hours.

## Slow seconds

| Found | Change | Gain |
| --- | --- | --- |
| A new range archived to Pebble until it had been migrated. Under a bulk load on one core that took 80 s | Ranges start sealed | Pebble's 10 to 25 MB/s in that time are gone |
| After a load all ranges are due together, and a node ran a seal on half of its cores. Six nodes on one machine each took that half | Only urgent seals run side by side | Not measured alone |
| Each seal gave every group a new layout, which dropped what readers keep by line | The layout stays | Not measured alone |
| The first joins built the row cache on every replica at once: 2.4 CPU seconds at 0.4 of the load | It is filled in the background, up to half | The first second's p99 went from 330 ms to 94 and 101. The generator's own connections are 70 of that |
| Compactions kept their turn on a core while they synced | They give it up | Not measured |
| All days end at once, so each node would merge on a whole core, and write 65 MB/s, for ten minutes (arithmetic) | After a second, a merge takes an eighth of the cores, or a quarter of one | Not measured under load |

With the first three, full `veltra` after 25 minutes loaded had 266 ms in its first second, and at most 16 in the other 131. With all of them, full `ragged` had 28 in its first, and at most 25 after.
On six nodes of one core, a quarter of `veltra` with seals and merges 110 times as often had a median second of 10 ms and a worst of 52. They took 17% of the CPU.

I first meant merges to rest as transfers do, at a sixteenth of the cores. On one core that is 1.3 MB/s, so a step's first file could pass its deadline before the last was written.
I also suspected Pebble's compactions, which come every two minutes. On a disk that nothing else used they left p99 under 15.

## The disk

A seal, a split and a start each made a range write all its memory again. Now an increment carries the sealed times, ranges share files, and a start notes where each group's chunks lie.
At a twentieth of the load, checkpoints over the same 16 minutes went from 1.16 to 0.53 MB/s.
Going on after a start first lost readings. Increments name columns by position, and a start sorts a group's tables, which had been in the order of their first writes. The random histories had one table of readings.
They met it only in 2 of 40 seeds of another test, where that table left memory and came back behind its layers. They now write a second one.

| MB/s for `veltra`, three copies | | How known |
| --- | --- | --- |
| The log, at 8 bytes a reading | 12 | Its files |
| Two pages for each sync, one of them the anchor's | 6 | Counted calls |
| Increments | 4.8 | Files |
| Rows, and the file system's journal | 6 | The rest |
| **Between seals** | **29** | Twice what the device took at half the load |
| Whole checkpoints, about every 16 minutes | 6 | `BenchmarkSaves` |
| Segments, written three times | 8.7 | Arithmetic |

A full run measured 37 from 50 to 130 s after its load. For about a minute, until it has files to use again, the log also writes zeros.
**So a day's average is about 44, and the target of 30 is missed.** These would not reach it either, and each costs users more than 7 MB/s a node does:

| Option | Saves | Costs |
| --- | --- | --- |
| Only increments, each dropped once its readings have left memory | 6 | Every start folds 25 minutes: 10 µs a sensor, where the average is now 5 |
| Whole checkpoints at three times the size | 3 | Up to 18 µs |
| No merge before the day's end | 2.9 | A shift is in 32 files, where it is now in about 8 |

## Memory

A sensor's copy had 640 bytes of payloads, 136 of headers and 230 of log, and the process took 1.7 times its live heap.

| Change | Gain |
| --- | --- |
| A fold shares the payloads of blocks that have ended | Applying allocates 72 bytes a reading, from 103, and takes 221 ns, from 226. The heap grows by 2%. I had expected to halve the allocation |
| A backlog's long log is given up after 10 s. A slow sensor kept it for 20 minutes | `ragged`'s logs: 376 to 257 MB a node |
| A log is a 96th of its tile, not a 32nd, since folds copy less | 257 to 181 |
| Garbage may be 15% of a large heap, not 25% | About 80 MB a node (arithmetic) |

Half of `ragged` took 6.7 GiB with 14 minutes loaded, and now takes 5.9 with 25. I took that to meet the 12 GiB, but **all of it, with 25 minutes, took 13.9 as its load ended and 12.8 after 45 s**. Blocks of 64 readings would leave sooner, but their headers would cost as much (arithmetic). Cutting the oldest block in half would save about 5% more, and is not built.

### More than 0.3.0 took

With two minutes loaded, `veltra` had gone from 6.5 GiB to 7.0, `control-room` from 6.6 to 7.6, and small clusters took up to 44% more. I expected new live data. But heap profiles of `veltra` had 496 MB a node, against 520.

| Found | Change |
| --- | --- |
| Garbage could be half of the heap, or 4 s of allocation, for the sake of one-core machines | That holds only on one or two cores. Other nodes keep half as much, and a large heap 10% |
| The stock of huge pages took 32 MiB a node | 16 |
| Memory was found resident at the start of a pass, and collapsed into huge pages up to a minute later. That brought back what Go had released after a load: a node took 430 MB where Go counted 250 | Each stretch is checked just before its collapse |
| The kernel would fill in released parts of the stock's pages likewise (by reading) | They are closed to it |

| GiB, one run each | 0.3.0 | Before | The first two | All |
| --- | --- | --- | --- | --- |
| A tenth of `veltra`, three nodes | 1.07 | | 1.42 | 0.99 |
| 0.4 of it | 2.48 | 2.85 | | 2.58 |
| 0.4 of `control-room` | 2.64 | 3.13 | | 2.93 |
| One node with its share of `ragged`, 25 minutes loaded: at once; after 40 s | | 2.05; 2.05 | | 1.95; 1.87 |

A collection takes about 100 ms of CPU, so twice as many cost `veltra` about 0.1 cores (arithmetic). What is left in `control-room` is mostly the row cache, which is now filled ahead, and the stock.
Stamps of four bytes in the logs would save 25 MB a node, and need a rule for a sensor that is silent for 49 days. They are not built.

## Thirteen months

A line has a segment a day. Ten fleets on 60 nodes have 1.3 million, and a node names and holds 63,000, as it does with one fleet on six. `BenchmarkMonths`, on a busy host:

| | A range of 5 lines | A node's 160 |
| --- | --- | --- |
| Heap, with the list of files | 0.6 MB | 18 MB |
| In snapshots | 150 KB | 5 MB |
| A start: the folder; the entries | 23 ms; 0.7 | 850 ms; 63 |
| A split and a merge, with their saves | 14 ms | 320 ms |
| A save | 0.15 ms | 0.5 ms |
| Planning merges | 2 ms | 53 ms |

Two things grew badly. Each save wrote all the entries, twice, which is 1.2 MB/s before Pebble multiplies it. They now lie in pages of 13 days, and only those that changed are written.
My first version took the entries of an older record for paged ones, and lost them at the second start. No release wrote such records, but a test folder was lost.
And merges were planned every 10 s, which also decoded every row of corrections. A plan that found nothing now stands until something changes.

## Restarts, moves and splits

With 630,000 sensors a node and memory full, under load on eight cores: a restart took 1.6 and 2.2 s, with a worst second of 28 ms. The largest range moved in 0.6 s, with 9 ms. A split through the hot line took 0.11 and 0.14 s, with 13 and 7 ms.
The worst of the three was what followed: the whole checkpoints above.
