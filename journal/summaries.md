# History that needs no warming

## The problem

A segment's finest summary was one device's hour. So a cold line's chart of a day by 5 minutes decoded 27 million readings (343 ms), and a week 1,398 ms.
The second read of a shift then spent 300 ms on filling the block cache. After a restart those costs fed each other, and queries failed for over a minute.

## The roofline

A line is 1,500 devices at 4.8 s: 46 MB a day, and 2.1 MB an hour.

| Part of a cold chart of a day | Least work | Floor, ms | Measured, ms of CPU |
| --- | --- | --- | --- |
| The middle, from summaries across devices | 12 runs of 288 cells, 40 KB | 0.2 | 1.3, with the rosters |
| The edge that lies in a segment | A batch of 128 readings for each device, at 0.7 µs | 1.1 | 2.8, and 2.5 of seeking |
| Its bytes | 160 KB if they lay by time, and 2.1 MB as they do | 0.1; 0.6 | 1.4, and about 7 more from the disk |
| Finding its chunks | One hour's 1,500 rows, or the day's 36,000 | 0.1; 1.5 | 3.7 |
| The last 15 minutes, in memory | 1,500 sensors' blocks | 0.7 | 1.9 |

So once the middle is cheap, the edge is everything. I knew that before I began, and chose a layout that does not reach its floor.

## Options

| Option | Verdict |
| --- | --- |
| Cut chunks into slices of 5 minutes, laid out by time | Reasoned: an edge would cost 0.4 ms. But one device's day would be 288 reads in place of 24, and a whole run from a bucket. Headers of so short chunks are 28% |
| **Marks in the chunk, before each batch of 128** | Built. A batch is skipped by counting its ones, so no offsets are stored. The smoother is reset to its rounded state, which takes 3 bytes |
| Cells at the head of their chunk | Reasoned: a chart by model would read the whole file |
| **Cells after the run's chunks, in the same order** | Built. They reuse the pages, the read-ahead and the merging of overlapping parts |
| Spreads as floats | Reasoned: 6% more |
| Spreads times the count, which is a whole number | Built first: 15.5% more bytes in all |
| **Squared distances from the whole number nearest the mean** | 14.3% more. Cells that are too large for their sums to round safely keep floats |
| First and last values in cells | Reasoned: 4% more. They come from the readings, as before |
| Totals for a whole line | Reasoned: one filter, split or deletion would spoil them all |
| **Totals for each run, with a roster of its devices' first and last times** | Built. The roster proves that all of a run's readings are wanted, and that no other segment repeats them |
| Levels of 5 s, a minute and an hour | Built first. A week by 30 minutes merged 120,000 cells, for about 9 ms. Levels of 5 and 15 minutes cost 0.2% more |

Groups in memory do not line up with runs, so totals serve only a read of a whole line. A group with corrections is read by itself, and the rest of its line still takes totals.

## What each step gained

`scripts/lookback`, with one node on four cores of a host whose load was 15 to 50. Eight lines had eight days each, and the files were evicted. First reads, in ms; one run each unless a range is given.

| | A day by 5 minutes | MB read | A week by 30 | MB read |
| --- | --- | --- | --- | --- |
| Before, three runs | 360 to 458 | 48 | 1,283 to 1,420 | 328 |
| The new format | 43, 65 | 4.2 | 257, 266 | 44 |
| The router no longer cuts such a line into batches | 22 | 4.3 | 35 | 7.0 |
| Levels of 5 and 15 minutes | 22, 25 | 5.0 | 31, 33 | 6.0 |
| Segments are read up to the sealed time, three runs | 19 to 28 | 2.9 | 26 to 35 | 3.3 |
| The second read, then | 7 to 12 | | 8 to 12 | |

The fourth row's data had no seal after its restore, which costs a second edge. The fifth halved the bytes, and did not show in the time.

| Other first reads, three runs | Before | After |
| --- | --- | --- |
| A shift by 30 seconds | 320 to 339 | 32 to 37 |
| A day by model and 5 minutes | 349 to 423 | 135 to 152 |
| A shift by model; its second read | 34 to 35; 307 to 314 | 27 to 35; 11 to 16 |
| A day's top ten | 37 to 61 | 30 to 37 |

The main mix just after a restart, with 80% on one line. One run each, unless several are listed.

| Lines, memory | Windows, queries a second | Failed before | Failed now | p99 by second now, ms |
| --- | --- | --- | --- | --- |
| 8, 4 GiB | 8 hours, 2,000 | 81 | 0 | 157, 10, then 4 to 6 |
| | A day, 2,000 | 752, in every second | 0 | 116, then 5 to 7 |
| | A week, 1,000 | 453, to the end | 0 | 1,454, 513, 26, then 7 to 10 |
| 48, 1.25 GiB, 5 GB of history, evicted every second | 8 hours, 3,000 | Not run | 0, 0 | 243 and 406, then 6 to 65 |
| | A day, 1,500 | Not run | 0 | 154, then 7 to 22 |
| | **A day, 3,000** | Not run | **118, 40, 4** | **Over 100 in half of the seconds** |

With a third of the cache of tables, that last had 213 and 58 failures. `veltra` at 0.15 took 0.67 and 0.62 cores before, and 0.63 and 0.54 now. `shift-review` at an eighth took 0.84 both times.

It costs bytes and the writer's time. `lookback`'s days are 14.4% larger. A day of `veltra` went from 1.90 bytes a reading to 2.19, which is 15%, and its 15 minutes from 2.08 to 2.47.
Writing takes 64 to 73 ns a reading, where the [segments' entry](segments.md) has 41 to 49, and verifying 26 to 34, for 21 to 24.

## What I got wrong

- **Totals for every line.** A hot line's chart of two hours went from 0.4 ms to 4, soon after a restore, since its warm index never visits a device. A line that is read 32 times in 16 s now leaves windows of under 4 hours to the index, and the last half hour of longer ones. It also keeps its decoded totals. Its chart of 8 hours takes 0.8 ms where it took 0.6, and of a week 1.8.
- **The router** cut a costly read into batches for several cores. No batch has a whole run, so the read stayed costly. It now asks the executor.
- **Reading up to the sealed time** would have counted the log's sealed readings twice, and lost the last reading that a GiveUp leaves. I found both by reading. The tests fail for each if the guard is taken out.
- **The index's shorter pages** stood in for a missing page of buckets, and cut every cell. A read was slower after three misses than before them.
- **Segments in turn.** The first version would have waited for a bucket three times for each day.
- **The caches are not needless.** A read of a segment costs about 3 µs a sensor for each edge, the block cache 0.2 to 0.8, and the index 0.02. So both stay. What went is the eager filling: a column's runs are made only once its reads have lately cost as much as that would.

## What is left

[Reading history a run at a time](sheets.md) took up this list.

1. **The targets of 10 and 20 ms are missed,** by about half. The edge reads a whole hour of the line, and the day's whole table of chunks. The tables should be stored and cached by the hour, which also ends their reloading (a quarter of the CPU with 48 lines). Then lay each hour's batches out by time, or read a line's runs side by side. Format 2 is free to change until 0.6.0 is released.
2. **A day's mix on 48 lines at 3,000 a second still fails for some seconds.** Joins by model visit each device through `segment.Reader`, and cold lines build index pages at their third miss (a seventh of the CPU). A reader of a run's cells by columns would cut the first, and the chart by model with it. Reads of the local disk also keep their core.
3. One device's week is 168 reads, one for each hour's cells.
4. A chart that totals could serve is never cut into batches, even where its segments have none: before finalizing, and for old files in a bucket, which are not written again. It then takes one core in place of up to eight.
5. First and last values, conditions on values, and buckets under 5 s or off their grid still decode.
6. The full fleet, three nodes and a real bucket were not measured, and `shoal torture` has no line that is dense enough for totals.

## The rules in detail, as of 0.6.0

### Summaries

Devices that the query does not tell apart are a *class*, and are added up before any row is made. So a chart of a line's
models takes a row for each bucket and model, and none for each device. That needs summaries, and joins
on the device key alone. On a busy line, summaries come from an [index by time](../docs/internals/storage.md#the-index-by-time).
A plant's lines of under 48 devices are read together, as one line.

### Segments

A window takes the widest summaries that fit its buckets, and decodes about 128 readings of each sensor at either edge:

| Summary | Of | Serves |
| --- | --- | --- |
| Days and hours | One sensor. Hours are stored and cached an hour at a time | Any aggregate that blocks do |
| Cells | One sensor's 5 minutes, a day side by side. They are a minute for a fast sensor, and up to an hour for a slow one | Charts by device |
| Totals | A *run* of up to 128 neighbours, by 5 seconds and by 1, 5, 15 and 60 minutes | A line's chart, without visiting its devices. A line that is read often leaves windows of under 4 hours to the index |
| Totals by class, in memory | The same for each model, or for what a split or filter leaves of a run. They are made from cells | Charts by a joined column |
| Sheets, in memory | Each of a run's devices in one window, with the readings of the minute or so in which it starts | Joins and top tens, whose windows slide. A column takes the index instead once it is read several times a second |

Cells and totals have counts, sums, extremes and spreads, and take an eighth of a file. First and last values in buckets of under an hour, and buckets that cut cells, come from the readings.
Where a deletion or a late reading cuts a run, those neighbours are read one by one. Spare cores make the sheets of a line's next runs. Readers that miss the same table or sheet wait for the first, and on Linux one that waits for the disk gives up its core.
The leader writes the segments of releases up to 0.5.0 again with these summaries, newest first, while every member has room for a quarter as much as the leader's node holds. Those in a bucket stay as they are.
