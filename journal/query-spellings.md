# The same question, spelled 210 more ways

## The problem

The engine was fast on the queries that it had been built beside. To see how narrow that was, we wrote 210 other spellings and
neighbours of them, as ORMs, Grafana and people do (`internal/sql/exec/testdata/spellings.sql`), and gave the line that they read
three hours of history. With only a quarter of an hour, reading all of it had looked cheap.

A line's mean by model has a floor of 93 µs. Its worst spellings took over 100 ms, and grew with the history.

## What was done

Times are µs from SQL text to rows in one process, the best of several runs, on a 32-core EPYC with a load of 60 to 110. Two
runs of one build differ by up to 60%. `BenchmarkForms` runs the same queries.

| Spelling, over a line | Before | After | Rule |
| --- | --- | --- | --- |
| `now() - ts < interval`, `extract(epoch ...) >=`, `AT TIME ZONE` | 61,000 to 187,000 | 96 to 100 | Search for the window |
| `($1 IS NULL OR ts > $1)` | 59,056 | 88 | The bound becomes a `CASE` |
| `ts > newest - interval`, from a CTE | 109,671 | 133 | A one-row relation gives a window |
| `ts = (SELECT max(ts) ...)` | 87,184 | 447 | Group and join, then look up |
| `(device, ts) IN (SELECT device, max(ts) ...)` | 49,807 | 335 | A semi join on groups is an inner join |
| `(array_agg(value ORDER BY ts DESC))[1]` | 32,116 | 73 | It is `last` |
| `device NOT IN (SELECT device FROM readings ...)` | 197,821 | 183 | An anti join, since keys have no NULLs |
| `LEFT JOIN ... IS NULL`, `EXCEPT` | 9,723 and 15,343 | 180 and 298 | An anti join; distinct sides |
| An `ORDER BY` left in a subquery | 72,294 | 127 | Drop sorts that nothing uses |
| Open orders by model, as a subquery | 467, in 13 rounds | 111, in 2 | Group and join |
| `LATERAL` aggregates | 1,180 | 143 | The same |
| `avg(value * 25.4)`, root mean square | 2,460 and 2,447 | 91 and 338 | Move arithmetic out of the aggregate |
| `sum(CASE WHEN sensor ... ELSE 0 END)` | 21,063 | 517 | It is a `FILTER` |
| `value BETWEEN` limits that hold; a count of breaches with none | 3,753 and 2,378 | 438 and 481 | Judge by extremes |
| Grouped by `extract(hour FROM ts)` | 10,154 | 528 | It is constant within an hour's bucket |
| One-minute buckets, in UTC and in a zone | 2,110 and 4,876 | 1,016 and 1,095 | Sum packed values for each bucket; a kernel between clock changes |
| The newest 20 readings; the highest 10 | 5,786 and 1,823 | 340 and 678 | The sort tells the scan its cutoff |
| Two devices from `VALUES` or `unnest` | 764 and 452, on every range | 8 | The rows are facts about the key |
| `IN` 1,000 devices | 2,476 | 577 | One span, in place of a batch for each |

The seven queries of `veltra` did not change. [storage-history.md](storage-history.md) has the cliff at 15 minutes that this also found.

## Solving for ts

| Option | Verdict |
| --- | --- |
| Algebra: turn `f(ts) > x` into `ts > g(x)` | Reasoned only: an inverse for each function, and each must get rounding, overflow and signs of parameters right |
| A wide margin, and test each reading | It was there for `date_trunc`: a day's margin and no summaries took 49 ms |
| **Search for the time at which the comparison flips** | Built |

The search calls the query's own functions about 40 times, so it agrees with them to the microsecond. It needs to know only that a
function rises or falls, not which. That fails where clocks go back and where months are added. Then the window gets a margin, and
the scan tests each reading. One mechanism does that and thresholds on `value`: take the summary, and read the readings only if it
does not settle the matter.

## Wrong turns

- We had judged decorrelation unnecessary. It is for row lookups. But an aggregate for each row cannot share a call to storage, and under a
  filter it ran against every reading.
- The first version did nothing for `max(ts)`. Another new rule had already wrapped the aggregate, and only the timings showed it.
- Extending the rule for ranks to `dense_rank` showed a wrong answer in the old one. `rank() OVER (ORDER BY sensor) = 1` kept one
  reading a sensor, though they all tie. The random queries had always ranked by time.
- Fencing a query does not switch off rules that rewrite its calls or subqueries. So the spellings also go to PostgreSQL
  (`internal/sql/difftest/testdata/queries/spellings.sql`).

## Through the protocols

`BenchmarkProtocols` then sent all 252 forms through a three-node cluster. We expected a gap between text, unnamed and prepared
statements, and found none: the medians were 0.32, 0.30 and 0.28 ms. The worst gaps to the floor were still in plans. In µs,
in one process:

| Spelling, over a line | Before | After | Rule |
| --- | --- | --- | --- |
| A bound from `clock_timestamp()` | 306,000 | As `now()` | Read it once. We had left it as "different for each row", but a scan that took no time is a legal run |
| `min(now() - ts)`, `max(extract(epoch FROM ts))` | 8,790 | 51 | The newest reading decides |
| `bool_or(value > 2)` | 1,770 | 52 | The highest decides |
| `avg((value > 0.9)::int)`, which most sensors cross | 3,540 | 954 | Two counts |
| Grouped by `to_char`, or by an hour plus five-minute steps | 6,380 and 4,830 | 840 and 900 | Merge the devices' buckets, then label them |

The last rule first applied to any label. A test of plans showed what that does to `extract(minute FROM ts)`: a row for every
minute of history, in place of 60. It now needs a label with the date in it.

## Still slow

| Over a line | Time | Why it was left |
| --- | --- | --- |
| Window functions over readings, and a time-weighted mean | 8 to 19 ms | 45 to 100 ns a reading, with a flat profile |
| Percentiles, regressions, histograms | 4 to 17 ms | They need every reading |
| A threshold that most sensors cross | 1.2 to 1.9 ms | So does it |
| Buckets of three readings | 3 to 5 ms | A row for each device and bucket |
| A subquery for each of a top ten | 11 rounds | Joining would read the whole line for ten rows |

Branches of a `UNION` and untied subqueries still take their rounds one after another. Running them together would save waiting and no CPU,
and needs goroutines within a tree. `Combine` still only joins results end to end; an aggregate's are a few rows a node.

## The rules in detail, as of 0.6.0

### Which devices are read

So `now() - ts < interval '1 hour'` and `ts::date = current_date` are as fast as `ts > ...`. Within four days of a
clock change, or when months are added to `ts`, such a condition reads a few more days and tests each reading.
In a `WHERE` that compares times of readings, `clock_timestamp()` is read once, when the statement starts.
