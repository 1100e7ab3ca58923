# An index by time, made of pages that readers build

## The problem

Digests served one case: windows that start in one slice of time and run to the present. `control-room` gives nearly every query a
window of its own and charts whole lines. A chart of 2,140 devices took 9.2 ms, most of it not in storage: the scan returned a row for
each device and bucket, up to 150,000 of them, and the aggregate above hashed each. At 5,000 queries a second, a quarter of its rate,
the workload was seconds behind on a busy 16 cores.

So there were two jobs: add devices up before they become rows, and read less than every reading.

## Fewer rows

| Option | Verdict |
| --- | --- |
| A plan node for each known form, such as "chart by model" | Reasoned: every other spelling misses it |
| Hand the grouping keys down to storage | Reasoned: they may come from any join or expression above |
| **Merge the devices that the plan cannot tell apart** | Built |

Each join by device has its right side before the scan runs. Devices that it pairs with equal rows are one *class*, and the scan returns
a class's readings under its first device. No operator above knows. The optimizer allows it only if every aggregate merges summaries or
ignores repeats, which it checks on the finished plan. `veltra`'s roll-up fails that check, rightly: it sums each device's open orders once
for each device that has readings.

## Fewer readings

| Option | Verdict |
| --- | --- |
| Running totals for each device, and a window as the difference of two | Reasoned: gives no minimum, and subtracting loses the digits of large, nearly equal values |
| Totals for every second across a group, kept by the writer | Reasoned: the writer pays for sensors that nobody reads, a snapshot must then undo newer writes, and a chart by model gains nothing |
| Keep answers | No two queries have the same window |
| **Immutable pages for fixed stretches of time, built by readers** | Built |

The writer does not know of the index. A sensor only gains newer readings, so the first reader of a new tile compares each slot's newest
time with what the index last saw, and drops the pages in between. That one rule covers live data, backlogs and sensors that come back.
Snapshots need nothing either: the log is still read by stamp, and a reader for whom the tile is too new uses pages only below its earliest
hidden reading. A split makes new columns, which start cold.

Admission is by page, not by sensor. A sensor's heat says little: with windows of four hours, each of 430 edges comes up 17 times more
seldom than with 14 minutes. A page costs two or three plain reads, so it is built at its third miss in 16 s. That bounds the waste
on any traffic, and needs no memory for cold sensors beyond one table of counters.

## Measurements

`BenchmarkLine`, from text to rows, for a line of 2,140 devices with a window of its own each time. The machine was fully loaded by other work, so
these are upper bounds. They are CPU time.

| Query of `control-room` | Hot, ms | With no index, ms |
| --- | --- | --- |
| `line_chart` | 0.15 | 1.62 |
| `model_chart` | 0.24 | 1.42 |
| `line_by_model` | 0.13 | 0.54 |
| `line_coldest` | 0.11 | 0.50 |
| `plant_chart` (seven lines) | 0.68 | 6.43 |

## What the benchmark hid

On a cluster the first version cost three times as much as in that benchmark. A miss of all caches took 500 to 600 ns on that machine, and
nothing stays in a cache that six nodes share.

| Found in the profile | Change |
| --- | --- |
| Finding pages by binary search, and then a step's edge by another, was a chain of about 25 misses a column | List all keys first, find the pages in a hash table, and only then read them |
| Sorting was half of building a step page | Sort into 64 bins, and test the times |
| The middle of a window took five pages where a digest took one | A tail page, from any step to the present |
| With windows of an hour, each missing page was a pass over all devices, which searched cached blocks from their start | Read across short pages, and guess a block's position |
| A cached run of blocks was read again for each window that started earlier | Double it |

## Accuracy

A cell keeps its squares about one of its own values, so merging needs no division and subtracts nothing large. My first conversion from a block's
summary took the rounded mean as that value, and left out the square of the rounding. The accuracy test caught it: 1.2e-10 off on integers near 1e12,
where PostgreSQL is 1.1e-15 off.

## Not solved

Blocks on disk lie by device, so the first read of a line's history is a seek for each device, about 20 ms a sensor name. Many cold lines with windows of hours
therefore depend on the cache of blocks, as [before](long-windows.md). The index only helps once a line is read again and again.
