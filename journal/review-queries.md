# Dashboard queries against PostgreSQL

Three nodes and PostgreSQL 15 held the same 600,000 readings: a line of 300 devices with gaps, NaN, infinities, marker values, texts and statuses, and two weeks across the end of summer time.
Each query ran with drawn windows and time zones, both pasted and prepared, and up to 30 times in a row so that the indexes were built.

| Tried | Result |
| --- | --- |
| 220 written queries: joins, top-N, windows, buckets, gap filling, and the Toolkit's aggregates against their plain SQL | **One crash.** Five used features that are refused by name |
| 4,900 random queries of aggregates, filters, frames and expressions | No difference |
| Both kinds again after deletes, late readings, splits, seals and restarts | No difference |
| 56,000 answers of a hot line, between appends, backlogs, new devices, changed rows, corrections and splits, and in held snapshots | No difference |
| Results of up to 1.2 million rows, whole and through a cursor | No difference |
| Eleven time zones, from 1968 to 2074 | No difference |

Two differences were left. A slope against the raw epoch differs from the eighth digit. PostgreSQL overflows in a variance of values near 1e153, where Shoal answers.

## The crash

`avg(value) OVER (PARTITION BY device)` failed with `XX000` if an earlier device of the batch had a NaN or an infinity. Such a partition is computed the slow way, which overwrote the values
that the quick way kept for the next. They now have vectors of their own. The suite's random test had such a sensor, but it always sorted last. It now comes before another, and fails without the fix.

The independent check found a covariance of values near 1e150 that became infinite. The merge of two parts now divides before it multiplies.

## Spellings that were slow

Seventy-six such queries were also timed on ten minutes of a line of 1,926 devices, on busy cores. Those that used summaries took 0.3 to 3 ms.
Four kinds took 3 to 7 ms because they read every reading, and now use summaries: `value NOT IN (...)`, extremes of a rounded value, a scaled `stddev`, and groups by `ts > $1`. They were not timed again.

| Still reads every reading | ms |
| --- | --- |
| Groups by `floor(extract(epoch FROM now() - ts) / 60)`, which divides numerics | 75 |
| `DISTINCT` with `first_value(value) OVER (... ORDER BY ts DESC)` | 20 to 32 |
| Two sensors joined on `ts` | 17 to 36 |
| Two different `count(DISTINCT ...)` | 14 |
| The time of each device's peak, by `DISTINCT ON` | 11 |

`sum(value * value)` could come from the variance. I left it, since whole numbers would then stop adding up exactly.

## Charts of bursts that are days apart

A line's chart pays for each empty bucket if its devices' readings in memory are bursts that lie days apart. `aa28e93` has it too.
A patch on `8df783bc` removed most of the cost. It came too late for that release, and is part of 0.6.0.

The index takes its step from the rate within a burst, so a bucket page holds a single bucket. Once a column has any page, which here is from the fourth query on, `hasParts` guesses that shorter pages
can stand in for every missing bucket page. Each bucket then lists its parts, finds none, and passes over all the slots. `addParts` took 94% of the profile.
With the patch, a search that finds no parts skips as many of the next missing pages as have had none, and those are read in one pass.

One node held 90,000 readings: 300 devices over 50 days, each with three sensors of 100 readings 1 ms apart. The three programs ran in turn, three times, on three busy cores.
These are the least and the most of 21 queries, in ms.

| Chart | `aa28e93` | `8df783bc` | With the patch |
| --- | --- | --- | --- |
| 7 days by the minute | 387 to 545 | 341 to 460 | 8 to 19 |
| 11 days by the minute | 650 to 851 | 533 to 785 | 10 to 25 |
| 30 days by the hour | 37 to 49 | 23 to 41 | 2 to 6 |
| 30 days by the day | 3 to 6 | 2 to 5 | 1 to 3 |

The patch still lists each empty bucket and counts its miss. Over 850 repeats the 11-day chart slowed to 30 to 40 ms, probably because pages of empty buckets get built and break up the runs.
Longer bucket pages for sparse tiles might remove both costs. I did not try that.

With the patch, the tests of `series`, `TestRandomHistories` and the index's tests of exactness pass. So does a new one, which compares random windows of bursts with the model and reaches the new branch.
A run of all the random histories was stopped after two minutes on busy cores, with no result. The timed queries were compared only by their numbers of rows.
Not tested: the cost to dense, live charts, where a skipped page may have had parts; the speed of bursts that are archived or sealed; the race detector; the SQL suites; and faults.
