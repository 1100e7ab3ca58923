# A year by local days

## The problem

Thirteen months of a line took 0.25 s by UTC days, and 0.8 to 1.2 s by Berlin's. Segments keep a table of UTC days, so any other day took the 24 rows of its hours.
Each row cost about 140 ns to decode into 88 fresh bytes, and 120 ns to visit later, when no cache held it. A line's 14 million rows did not fit in the node's cache either, so a second query was as slow.
Another tenth went to package `time`, which parses a zone's yearly rule for each instant.

## Options

| Option | Result |
| --- | --- |
| Store a table of days for a chosen zone | Reasoned: a new format and a setting, and shifts or a second zone gain nothing |
| Take the UTC day, and move the hours at its edge | Reasoned: it subtracts, and gives no extremes |
| Decode into reused memory, and join a bucket's rows as they are visited | Tried: three queries went from 4.6 to 3.2 core-seconds. The rows still went through main memory |
| **Merge the hours into the query's days or shifts as the table is decoded, and cache that** | Built: 1.1 core-seconds. A merged row is treated as a day, so a window's edge or a deletion opens it as before |
| **Leave a chunk that crosses a day's edge in that table** | Built, for India and for slow sensors, whose chunks span hours |
| **List each zone's offsets once** | Built. It was 0.33 of the 4.6 s, and is part of both figures above |
| **Read classes of devices on each side of a change of the clocks** | Built. Such a window had gone device by device. It took 5% more off this query's CPU |

## Measurements

One node with 1 GiB and eight cores had one line of 512 devices, with a reading every 24 s. That is a third of the line in `scripts/bench-cold year`.
Each first query followed a restart, with the files evicted. These are ms, in three alternating runs of `0dd6ed9` and the result. The host grew busier during the last two rows.

| 395 days by | First, before | After | Second, before | After |
| --- | --- | --- | --- | --- |
| Berlin's days | 408, 413, 412 | 175, 111, 173 | 285, 254, 278 | 32, 16, 34 |
| Berlin's shifts | 448, 356, 448 | 187, 218, 227 | 327, 237, 375 | 99, 103, 105 |
| India's days | 539, 774, 998 | 305, 671, 723 | 479, 363, 483 | 134, 238, 274 |
| UTC days | 123, 108, 121 | 89, 101, 129 | 29, 23, 28 | 32, 33, 32 |

India's days start within an hour, so a twenty-fourth of all readings is still read and decoded.
