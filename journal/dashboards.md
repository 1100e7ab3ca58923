# Dashboards as their tools write them

## The problem

The benchmarks' queries were written by people who know the engine. Grafana, Power BI, Superset, Tableau and Django spell the same questions otherwise.
`internal/sql/exec/testdata/dashboards.sql` has 86 such queries, written from knowledge of those tools and not captured from them. Each was timed over a socket on three nodes, and the worst gap was fixed first.

Most of the large gaps were plans that read single readings where summaries would do.

## Options

| Gap | Options | Built |
| --- | --- | --- |
| Buckets made of `extract`, `floor` and intervals | Match each tool's text; or find the step within which an expression of the time is constant | The step. The query groups by a hidden bucket, and the expression runs once for each |
| `a = b OR (a IS NULL AND b IS NULL)` in a join | A hash join that knows nulls; or plain equality where a side is never null | Equality, so that the join runs at the replicas |
| Rules with `OR`, `abs` or a joined limit | A range for each form; or a sieve that asks whether a sensor's extremes could pass | The sieve. The condition still runs on what is left |
| The newest reading in a `LATERAL` or scalar subquery | Batch the subqueries; or make it a join with the last readings | The join |
| Gap filling by an outer join to `generate_series` | Recognize the idiom; or aggregate by the join's bucket first | Aggregating first |
| Percentiles across devices | Send each group's values as one partial result | Not built. It would lower the size of the largest group that works |
| Prisma's `OFFSET` around a subquery | Drop an offset of zero | Not built. PostgreSQL's users write it to stop the planner, and so do our tests |

`TestDashboardsMatchPostgres` compares the answers of all but two with PostgreSQL's.

## Measurements

These are the medians of three alternating runs of `9e892a45` and `b978015f`, in µs at the client. Three nodes had eight cores, a fortieth of `veltra` and no writes. A round trip took 227.

| Query | Before | After |
| --- | --- | --- |
| `bi/power_bi` | 842,000 | 255 |
| `bi/superset_grain` | 243,000 | 349 |
| `bi/decimal` | 76,000 | 8,990 |
| `grafana/histogram_round` | 22,800 | 7,380 |
| `bi/epoch_ms` | 21,500 | 261 |
| `tile/rules` | 15,300 | 762 |
| `grafana/series_trunc_join` | 8,300 | 280 |
| `table/over_limits` | 8,110 | 559 |
| `bi/tableau` | 6,350 | 384 |
| `grafana/shifted` | 3,200 | 307 |
| The median of all 86 | 1,055 | 523 |

Thirty became more than twice as fast. Twelve took over 5 ms, and three still do. These are the queries that guided the work, so others will gain less.
A few were up to half slower, `tile/online` most. Runs of one build differ by as much, and in one process the three worst were within a tenth at their best.

## What is left

- A percentile across a line's devices takes 4 to 5 ms, and a heat map 4. Both need each reading.
- A `CASE` of several thresholds takes 3.6 ms, and `avg(value / rated)` 2. Summaries could serve most of each.
- `time_bucket` of a time that is shifted by days reads each reading, since a day's length depends on the zone. A shift in hours reads summaries.
- Grouping 40,000 devices by name alone takes 5 ms, since equal names of different lines must be merged.
- A fleet of very small lines costs about 4 µs a line.
