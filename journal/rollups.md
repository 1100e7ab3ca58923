# Roll-ups

## The problem

Nothing outlived the raw readings. A trend over years needed a table that each user filled from an outside scheduler, which missed every correction.

## The design

**A roll-up is a view that keeps, for the readings that its table gives up, what it would have computed from them.**

- While readings exist, hidden or not, the view aggregates them at the query's snapshot. So it is fresh, and follows deletes and backfills, with nothing to invalidate.
- Each aggregate is split as the optimizer splits it between replicas: `avg` into a sum and a count, `first` into a value and a time. A **part** is those states for one sensor and one bucket, or a piece of a bucket.
- The meta range's leader **freezes** the parts below the table's freed cutoff. They are stored as ordinary readings of the companion `frozen_<view>`, with one sensor name for each state.
  So replication, sealing, retention, plant limits and backups need nothing new, and there is no new command or file format.
- Nodes delete a table's readings only below the lowest frozen time of its roll-ups.
- One scan at the replica returns frozen parts below that time and live ones from it on. The view's own aggregate merges them, so joins on the device key stay local.

The freed cutoff never falls, and nothing below it can be written or deleted. A step commits its end in the catalog, reads and writes at later snapshots, and commits that end as the frozen time.
A step that is repeated, also by two leaders at once, writes the same parts at the same times, and a repeated reading is stored once. Nobody reads parts at or above the frozen time.

A write that was admitted just above the cutoff can be overtaken by a step. It looks at the catalog once its stamp is visible, as it does for `TRUNCATE`, and is not acknowledged if a step has passed its oldest reading.

| Option | Verdict |
| --- | --- |
| Materialise soon, with a log of invalidations, as TimescaleDB does | Every write pays for the log, and a fresh answer needs the log at the snapshot. It would speed up only aggregates that summaries cannot answer |
| Rows, one for each bucket | 2.4 million an hour for Veltra, all of which travel in every snapshot of a range |
| Each leader writes a segment, and commits a frozen time for its range | Splits and merges must carry that time, and applying each write must test it |
| `UNION ALL` of a frozen table and a live aggregate | Both branches come to the receiving node, before any join or further grouping |
| Freeze only whole buckets | A monthly roll-up would hold a month of readings, whatever the retention |
| One series for a sensor, with its states interleaved | Less memory, but by my arithmetic three times the disk, and every query decodes every state |
| Freeze early, by an option, while the table keeps its readings | It would make thresholds quick. But later corrections must then be refused by a fence in every range, or followed by a log |
| Store storage's own summaries | No `FILTER`, no `WHERE value < 1000`, and no expressions |

A step ends at the edge of a bucket, unless that would keep readings for more than a quarter of their retention.

## Figures

One line of 1,500 devices with one sensor and a reading an hour for 13 months, on three nodes that share 8 cores. `daily` is by Berlin's days and `hourly` by hours, each with `avg`, `min`, `max` and `count`.
These are the last three of four runs through psql, in ms. The plain query on the table took 113 to 123 ms for the first row.

| Query | Parts | Live, before any seal | Frozen and sealed |
| --- | --- | --- | --- |
| The line by day, for 13 months | 590,000 | 142 to 144 | 22 to 24 |
| The same by model | 590,000 | 131 to 141 | 26 to 35 |
| One device by hour, for 13 months | 9,500 | 3 to 5 | 18 to 20 |
| The line by hour, for a week | 252,000 | 6 to 8 | 180 to 330 |
| The line by hour, for 13 months | 14 million | 273 to 340 | 3,955 to 4,436 |

Over half of the last two was the reading of one small chunk at a time from segments, which [long reads](long-reads.md) ended. Reading one state of all a step's devices before the next took the last from between 5.2 and 8.5 s to 4.1 to 4.9.
Freezing both took 45 s for 58 million states. A state takes 2.1 bytes in `hourly`, whose counts are all 1, and 3.7 in `daily`.

## What I got wrong

- I planned a closing time of its own, with a command to fence it in every range. The freed cutoff already is one.
- I expected `time_bucket` with a zone to put times out of order when clocks go back. Here its buckets tile time, so a bound on the bucket is an exact bound on the readings.
- Two readings of 1.7e308 overflow a sum, and nobody can delete them once they are hidden. That would have stopped all freeing for good. Such a state is now frozen as failed, and fails only its own queries.
- Full disks refused the parts, so the retention that should have made room freed nothing. A write of parts now passes, and steps start short so that deleting starts soon.
- A tombstone reaches back to the reading before it, so deleting a sensor's first reading looked like a change of frozen times. An independent check found it.

The test of hints lost its row for `add_retention_policy`, which now exists.

## Remembering parts

A roll-up made no query faster while its table kept everything. A year by Berlin's days reads 24 summaries for each part, and an expression reads every reading.

| Option | Verdict |
| --- | --- |
| Freeze early | Corrections of those times must be refused, which cannot be the default |
| Store parts early, and check them against the counts and sums of summaries | Two values that change places pass that check |
| Put the parts into segments as those are merged | Storage would have to run SQL, and a new roll-up would write all history again |
| **Each replica keeps in memory the parts that it has made, under a digest of the segments and tombstones that they came from** | Chosen. A change gives another digest, so nothing is invalidated, and no write pays |

Periods are 16 days, a day or 3 hours, moved to the edge of a bucket. One with an unsealed reading is never kept. In ms, for 512 devices of one line with a reading every 20 s for 13 months, on five nodes. Before is the third of three runs on 8 cores of their own, and now is on a busy host:

| Query of the line | Before | Now, first | Now, again |
| --- | --- | --- | --- |
| Mean and maximum by UTC days | 84 | 119 | 32 |
| The same by Berlin's days | 761 | 889 | 18 to 27 |
| Readings above a limit, by Berlin's days | 1,888 | 2,503 | 16 to 24 |
| The mean of squares by day, for 90 days | About 4,000 | 4,588 | 7 to 8 |
| One device's five minutes, by day | 78 | 252 | 16 |
| Means by hour, of 4.9 million parts | 1,201 | 893 | 729 to 845, as that is too much to keep |

I got two things wrong. Parts were at first kept for each step of devices, but steps vary in size, so few were found again. And `DeadTimes.Joined` overflowed on a window with no end, so a period with unsealed readings could be kept. The random histories showed that, by comparing equal digests with the model.

## What is left

- Remembered parts end with the process, and each replica and each choice of states has its own. So the first query still takes as long as a plain one, and for `avg(value * value)` longer, as the plain one uses summaries.
- Each state of a sensor is a series in memory, also in read replicas. A range whose memory is full takes no new ones, and the alert then fires.
- Between the hidden cutoff and the frozen time, readings can be deleted neither from the table nor from the frozen parts.
- A write that was overtaken, and answered with `40003`, can show in the roll-up until that step ends.
- One node freezes all, about 1.3 million states a second. Veltra's roll-up by minutes would need 160,000.
- Roll-ups of roll-ups and percentiles are refused. Summaries [came later](oee-that-lasts.md).
