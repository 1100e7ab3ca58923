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
