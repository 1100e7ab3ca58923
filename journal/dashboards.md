# Dashboards as their tools write them

## The problem

The benchmarks' queries were written by people who know the engine. Grafana, Power BI, Superset, Tableau and Django spell the same questions otherwise.
`internal/sql/exec/testdata/dashboards.sql` has 86 such queries, written from knowledge of those tools and not captured from them. Each was timed over a socket on three nodes, and the worst gap was fixed first.

Nearly every gap was a plan that read single readings where summaries would do. Faster operators would have gained a factor of two, and the plans were wrong by factors of ten to thousands.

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

## Measurements

These are single runs, in µs, on overloaded cores and with no writes. A round trip took 200 to 500.

| Query | Before | After |
| --- | --- | --- |
| `bi/power_bi` | 1,317,000 | 520 |
| `bi/superset_grain` | 358,000 | 560 |

## What is left

- A percentile across a line's devices takes 4 to 6 ms, and a heat map 4. Both need each reading.
- `time_bucket` of a time that is shifted by days takes about 3 ms, a `CASE` of several thresholds 2.2, and `avg(value / rated)` 2. Summaries could serve most of each.
- Grouping 40,000 devices by name alone takes 5 ms, since equal names of different lines must be merged.
- A fleet of very small lines costs about 4 µs a line.
