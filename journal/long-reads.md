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

## What I got wrong

I blamed the last row on the lack of reading ahead, and built that twice before printing what the reader saw.

## What is left

- Each read opens and closes its file, which is two thirds of a single chunk's 10 µs. One device's 13 months are 9,500 such reads, and calls to another node if the files are there.
- Local days are made of hourly summaries, since the day tables are of UTC: 200 ns for each hour of a sensor.
- Sensors with corrections that are not yet flattened skip nothing.
