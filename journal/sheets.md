# Reading history a run at a time

This follows [History that needs no warming](summaries.md), and works through what that left.

## The problem

A day's main mix on 48 cold lines, at 3,000 queries a second, failed for as long as it ran on four shared cores. Each join by model took each device through `segment.Reader` at about 6 µs,
and the index then wanted some twenty such passes over every line, on every node, before it helped.

## The roofline

| Part of a cold line's figure by device | Least work for a device | Before |
| --- | --- | --- |
| The edge, once | Two batches of 128 numbers, and 1.4 KB of the file: 1.5 µs | 3 µs |
| The edge, for the next window that slides | A dozen readings that are already decoded: 0.05 µs | 3 µs |
| The hours after it | 12 rows, once | 24 rows decoded, and 12 merged by each query |
| One device's week | One read for each day | 168 reads, and 2.3 MB of tables for its run |

Dashboards' windows slide, so the second row is the one that counts. No layout of the file makes the first small enough: 250 line reads a second would still take half a core and 500 MB/s.

## Options

| Option | Verdict |
| --- | --- |
| Lay each hour's batches out by time | Reasoned: it saves the edge's bytes, but makes one device's raw hour six reads, and a whole run from a bucket |
| Cells by columns across devices | Reasoned: quick for an edge, but one device's chart, which is most queries, would read and skip 15 KB an hour |
| **A device's day of cells side by side** | Built. They hang on the rows of the table of days. A wide read of an edge then decodes the rest of its chunk, in place of cells |
| **Tables of chunks cut into leaves by the hour** | Built. They take their devices from the table of days, which costs a raw read one more round trip |
| A new decoder by columns | Not needed. **Sheets** are made by the plain reader, once for each minute of a sliding edge, so their making can be slow |
| Leave cut runs to the index | Reasoned: a week would need 500 pages for each group. **Totals by class** are made from cells instead, and serve splits, filters and joins alike |
| First and last values in cells | Still 4% more bytes, which the limit of 15% has no room for |
| A timeline for each part of a long line | Reasoned: the joins' classes count open orders, so a part's change every few seconds, and each rebuilding takes 7 ms |
| **Line fronts**: the groups' front pages, merged by class for 16 groups | Built. One costs a read to make, and lasts a second |

## What each step gained

`scripts/lookback` with three nodes and the client on four cores, of a host whose load was 25 to 45. One run each, just after a restart, with segments evicted every second.
The mix is `device=60,cell=19.5,model=18,chart=2,plant=0.5`, with 80% on one line.

| A day on 48 lines of 1,500, 3,000 a second | Failed of 36,000 | Cores | p99 by second, ms |
| --- | --- | --- | --- |
| Before | 7,089 | 3.1 | Failing throughout |
| The new layout, single loads and pausing for the disk, with sheets that did not serve | 6,347 | 3.3 | Failing throughout |
| Sheets | 0 | 2.0 | 761, 123, then 8 to 23 |
| Totals by class | 0 | 1.6 | 346, 43, then 7 to 14 |

| On 24 lines of 720, with 8 days | Cores | MB/s from the disk | p99 by second, ms |
| --- | --- | --- | --- |
| A week, 3,000 a second | 1.3 | 246 | 145, then 8 to 25 |
| With no read-ahead by the kernel, and the reader's own hints | 1.1 | 65 | 35, then 8 to 14 |
| 8 hours anywhere in 140, 1,000 a second | 2.3 | 329 | 22 to 119 |
| Read in one piece when an edge has no page | 2.0 | 327 | 15 to 58 |

Summing a cut chunk without its times did not show in a first read, which took 10 to 12 ms both times.

On eight cores of a quiet machine, 24 lines of 1,500 devices had 8 days: 8.4 GB on each node, for 2.5 GiB of memory. `23ab5073` and the new program ran in turn, three times.
Each run was cut off after 130 s, before the mix of a week, and the last pair earlier still. Segments became 1% smaller.

| 6,000 a second, just after a restart | Failed before | Failed now | p99 now: first second; second; the next four, ms |
| --- | --- | --- | --- |
| 8 hours | 409, 594 | 0, 0, 0 | 374 to 507; 23 to 40; 10 to 19 |
| A day | 5,468, 3,894 | 0, 0 | 413, 438; 40, 81; 11 to 37 |

| A first read there, ms | Before | Now | The second read before; now |
| --- | --- | --- | --- |
| A line's day by 5 minutes | 23 to 41 | 21 to 30 | 10 to 39; 7 to 23 |
| Its week by 30 | 27 to 45 | 26 to 30 | 9 to 20; 8 to 10 |
| Its day by model | 32 to 47 | 22 to 29 | 16 to 24; 3 |
| The same by 5 minutes | 129 to 166 | 61 to 76 | 72 to 113; 14 to 19 |
| One device's week by 30 | 22 to 37 | 4 to 7 | 30 to 35; 2 to 3 |

A query of a line of 100,000 devices took 1.7 ms of CPU in the profile. With line fronts for half a second each it took 0.73, and for a second each 0.43, at 1,000 and at 5,000 queries a second.
About half of that is left in the series, and a quarter is the check of the rows' versions. `veltra` at a tenth took 0.70 and 0.71 cores without them, and 0.67 and 0.69 with them.

## What I got wrong

- **The first sheets served nothing.** After a restore each device's last reading comes from memory, so the last segment was never wholly wanted. A sheet now keeps the last grains as readings in that case.
- **I took a slow chart for a slow format.** The balancer had split the hot lines into ranges of about 170 devices, so nearly every run was cut, and had no totals. That is the usual state of a hot line.
- **Keeping cold columns off the index** starved windows that start anywhere. A read that shares nothing with the last now counts sixteen times.
- **Line fronts at the second miss** would have had windows of random lengths build front pages by chance. The first needs eight.
- **A sheet's key** was at first the sums of its bounds. Two different sheets can have the same. I found that by reading.

## What is left

1. **A cold line's chart still misses 10 and 20 ms.** It is nearly all CPU, and a second read is a third of it, though that decodes no edge. I have not profiled it on a quiet machine. It enlists every device,
   and reads each one's memory by itself. These lines were also just restored, so each device's last sealed reading came from memory, which has the last minutes read device by device.
2. Windows that start anywhere share nothing. 8 hours anywhere in 140 fails at 3,000 a second on four cores, and needs about 4 µs a device for each edge. Laying batches out by time would cut the bytes, and not the decoding.
3. `shift-review` at a quarter, with no warm-up, is behind for about 8 s on four shared cores, as before. Filling the index for its random windows takes about 8 s of CPU, on top of the reads meanwhile.
4. First and last values in buckets of under an hour, conditions on values, a device's buckets of 1 or 2 minutes, and buckets off the grid still decode the readings.
5. A chart by model over three days or more is cut among spare cores, and then takes no totals by class.
6. No cache went. The cache of blocks still serves raw readings and random windows, and the index is five to ten times as quick as sheets for a hot line.
