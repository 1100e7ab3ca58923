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

## On a cluster

Six nodes on a 32-core host with nothing else in the machine, one run each. The hosts were of the slow kind: the second withheld about two cores. Latencies are in ms.

| Workload | Host | p99 | Worst 10 s | Cores |
| --- | --- | --- | --- | --- |
| `control-room`, 20,000 queries/s | First, at `291aa8c` | 13 | 22 | 12.1 |
| The same, with `dashboards.round_share=0.2` | First | 151 | 266 | 11.6 |
| `veltra` | First | 7.5 | 8.0 | 11.3 |
| `control-room` | Second, after the last change | 40 | 59 | 13.9 |
| `shift-review` | Second | 8% failed | | 21.8 |

No answer was wrong, and every target of 10 ms on 10 cores was missed. In the first run, everything under `storage` took under a third of the CPU, applying readings included.
Messages, wake-ups and Raft took more, and no function of the engine was above 2%. The round second brings 56,000 queries, which was about all that the host could serve.

## What it left

`shift-review` was written after the tuning, and it collapsed from a cold start. It was behind for 40 s, and then had a p99 of 10 to 13 ms a second until the next jump, which cost up to 131.
A profile of those first seconds had three causes, which [a later entry](cold-history.md) takes up:

- Blocks on disk lie by device, so the first read of a line's history is a seek for each device. That was 14% of the CPU, as [before](long-windows.md).
- Followers pull history in several widening rounds, and each round lists every block that they hold already. That was 19%.
- With windows of hours, each edge comes up seldom, so the index takes thousands of reads to fill, and until then they are plain ones. Building sixteen neighbouring steps
  from one decoded block would warm it sooner. That was only reasoned.

## The rules in detail, as of 0.6.0

### The index by time

When a sensor name of a group is read again and again, its readers build an **index** that has the devices side by side.
It is made of pages, each for a fixed stretch of time:

| Page | Holds | Serves |
| --- | --- | --- |
| Step | The readings of a *step*, in time order and compressed. A step has four to eight readings of each sensor | An edge that slides with the clock |
| Stretch | The same for 16 steps, built in one pass over the blocks | Windows that start and end anywhere |
| Slot | Each device's summary of 1, 4, 16 or more steps, or of all steps from one on | The middle of a window, by device or by a joined column |
| Bucket | A summary for each of some buckets and each class of devices, such as a model | Charts whose bucket width is asked for repeatedly |
| Front | The readings of an eighth of a step, and each device's summary of all later ones | Windows that slide with the clock and run to the present |
| Buffer | Each device's summary of a part of the buffer | Windows that hold all of that part, or none |

A read covers its window with the widest pages that fit, and reads the blocks where none does. A page is built once it is missed three times within a few seconds, so the index
grows only where it pays. It is dropped a minute after its last use, or sooner when memory is short.

A line that is often read by the same classes, such as its models, also gets a *timeline*: up to a million recent readings of one sensor name, in time order,
under each class's summaries. It answers any window or chart without visiting the devices. Each read first adds the readings that its snapshot has gained.
If the line is too long for that, or its classes keep changing, sliding windows merge the front pages of each 16 groups by class, about once a second.

Pages hold data, not answers. Every query also reads the buffer, or its pages, up to the snapshot's stamp. When the buffer is compressed into
blocks, the pages that have gained readings are dropped and built again, also after a backlog. A page is used only
where it lies wholly within the window, the retention and what the snapshot may see. Nothing is subtracted, and spreads are
measured from one of the values, so large and nearly equal values keep their digits.
