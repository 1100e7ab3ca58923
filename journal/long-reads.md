# Long reads of sealed history

## The problem

A roll-up that counts the readings above a threshold took 100 ns a reading once those were sealed, and one by local days over an expression 180.

## What each step gained

One node, of which a query used one core. The first five rows read one sensor name of 256 devices for 16 days at 4.8 s, which is 74 million readings that swing slowly and pass the threshold for a tenth of the time.
The last reads 13 months of a frozen hourly roll-up of 512 devices: 4.8 million parts with two states. These are medians of three, in ms.

| Query | Before | 1 and 2 | 3 and 4 | 5 |
| --- | --- | --- | --- | --- |
| `count(*) FILTER (WHERE value > 70.5)` by Berlin's days | 2,438 | 186 | 231 | 237 |
| The same by UTC days | 1,674 | 179 | 172 | 168 |
| The rows with `value > 70.997` | 1,700 | 30 | 37 | 35 |
| `sum(value * value)` by Berlin's days | 13,262 | 11,140 | 1,397 | 1,463 |
| `max(value)` by five minutes | 1,852 | 1,294 | 1,116 | 983 |
| The frozen roll-up by day | 4,669 | 4,341 | 4,461 | 719 |

1. A scan of readings took each chunk, encoded it as blocks, and decoded those. It now gets the chunk's readings. A `scan.Pass` is first shown the summary of each day and chunk, and
   skips those whose extremes decide its condition.
2. A reader of many devices held whole hours of a run until it had 32 MiB, which is a week, and then read single chunks, going through all that it held each time. The hours now share those bytes, so each
   read takes the chunks of as many following devices as fit.
3. The vector form of `time_bucket` gave up whenever a change of clocks was within a bucket and two days of any row, and for all months. It now finds one start for each run of neighbours.
4. Extremes use the vector kernel, and a reader looks at the clock once for 32 summaries.
5. The executor takes one device at a time when each gives many rows, so the reader was reset for every sensor name and table, and never read ahead. It now turns between names, and a view has two readers.

Later, a folder came to keep its last 32 files open, since opening one was two thirds of a single chunk's read, and a top list by value to skip chunks too. I did not time those alone.

## 400 days, end to end

Two lines of 200 devices with four sensors, every five minutes: 184 million readings in a wide CSV file of 2.8 GB. Three nodes shared 8 cores.

| Step | Took |
| --- | --- |
| `shoal import` | 62 s. The files came to 342 MB in 250 segments, and each node held 2.1 GB while the merges' inputs were kept |
| Starting all nodes | 2 s |
| One sensor name of a line for all that time: by UTC days; by Berlin's | 31 to 86 ms; 248 to 302 |
| The readings of 20,000 work orders; the last before each | 95 to 157 ms; 235 to 248 |
| The ten highest values, before chunks were skipped for them | 7.4 to 11 s |
| A split; deleting a device; deleting by value. These and the backups ran on busy cores | 86 ms; 20 ms; 1.5 s |
| A backup; the next | 6.3 s; 0.4 s |
| A restore: a stream for each line; with a line's devices dealt to several; with each statement sorted by the tool | 58 s; 40; 25 |

I also timed 29 kinds of `COPY`, `INSERT`, `UPDATE`, `DELETE`, import and export, small and large, once each beside 0.3.0. Two were more than 15% slower: 200 small `COPY`s, at 797 ms against 413, though an earlier pair had 336 against 448, and
deleting 100,000 rows of a small table, at 475 against 356.

## What I got wrong

I blamed the last row on the lack of reading ahead, and built that twice before printing what the reader saw.

## What is left

- A restore writes each reading through the log, so Veltra's 13 months would take four weeks at that rate. It should hand the segments to the cluster as they are.
- One device's 13 months are 9,500 reads, and as many calls to another node if the files are there.
- A `DELETE` of one reading takes 14 ms, where an `INSERT` takes 1.4. `COPY` of rows takes 9 µs each.
- Local days are made of hourly summaries, since the day tables are of UTC: 200 ns for each hour of a sensor.
- Sensors with corrections that are not yet flattened skip nothing.
