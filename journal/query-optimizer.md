# Rules without statistics, checked against fenced queries

## The problem

Dashboards spell one question in many ways, and paste new values into every request. Planning for each
request is too slow, so a plan must suit every value.

## The choice

There is no cost model and no search. Two facts hold for all data here: a range never cuts a device, and
readings outnumber everything else. Join order follows from them (readings stream, and the relation with
the most equalities comes next), and so does placement. Statistics would have needed collecting across
ranges, and would let a cached plan go stale. That was reasoned, not measured. The price is that a join
off the device key between two large tables may store the larger one.

Two things that we expected to need were not needed:

- **Full decorrelation.** A subquery that is tied to the outer row's device runs at the replica for each
  row, at about 280 ns a row, and can have its own time window. (Aggregates turned out to need it after all.) We even go the other way, and turn a join
  that bounds `ts` by a work order or a shift into lookups.
- **A special case for Grafana's `floor(extract(epoch FROM ts) / n) * n` in the executor.** The expression
  is constant within a `date_bin` of `n` seconds, so a rule groups by that and computes it afterwards.

## Timing every form

`BenchmarkForms` has 44 queries on a plant of 12,000 devices. These were the worst gaps. "Before" is wall
time on a busy machine and "after" is CPU time, so small differences would mean nothing.

| Form | Before | After | Cause, and the fix |
| --- | --- | --- | --- |
| A count of each device's peers by model | 140 ms | 1.1 ms | The whole table was sent along and scanned for every row. Now it runs once for each distinct model |
| Lines of a plant | 8.9 ms | 53 µs | A summary for every sensor. Now one device a batch is tried first |
| Models that are in use | 2.0 ms | 0.12 ms | A semi join fetched every row. Now each replica sends a value once |
| A line's trend in a time zone | 51 ms | 6.8 ms | Buckets of unequal length got a summary for each reading. Now the window is cut where the offset changes |
| A threshold that nothing breaches | 1.4 ms | 0.53 ms | Extremes are checked first |
| Counter increase by `lag` | 21 ms | 9.0 ms | Sorting and partitioning a row at a time; `greatest` had no kernel |
| One percentile of a line | 17 ms | 8.8 ms | A full sort. Now a selection |

For the first, we guessed that repeated rounds were the cost and added a memo of answers. Nothing changed,
because the subquery was not at the receiving node at all.

[query-spellings.md](query-spellings.md) continues this with 210 more forms.

Planning itself was quadratic in places. A list of 1,500 devices took 140 ms; 4,000 now take 84 ms, and the
slowest statement in `BenchmarkLongStatements` (60 joins) takes 0.5 s. Nesting is capped at 10, because each
level tries its subquery in several places.

## Checking the rules

No rule crosses an `OFFSET`. So wrapping each table in `(SELECT * FROM t OFFSET 0)` gives a plain evaluation
of any query, with no second engine to maintain. A small grammar mixes joins, ties, subqueries, groups and
aggregates, and the two forms must agree, with one range and with a cut at every device. 30,000 queries
agreed in one run; `go test` runs 600.

| Bug | Found by |
| --- | --- |
| The device number leaked out as an extra column | The first random queries |
| `avg` of a joined column, weighted by counts of readings, counted rows where that column was NULL | The random queries, before it was committed |
| `NOT IN` saw a NULL that a filter had removed | The comparison with PostgreSQL |

The last shows the limit of this test: both forms share the operators, so it checks rules and not semantics.

## The rules in detail, as of 0.6.0

### What runs at the replicas

A query takes one round to the replicas, plus one for each small table, each branch of a `UNION`, and each
subquery or side of a join that is not co-located. A correlated aggregate that is matched by `=` is one such
side, unless the outer rows are sorted, limited or of one device. Any other correlated subquery that is not co-located takes a round for
each distinct outer value, and such a `LATERAL` takes one for each row. Rounds follow one another, and all read the
same snapshot.

### Queries that are computed once

| Query | Runs |
| --- | --- |
| Gives the same rows each time, or is used once, or is `NOT MATERIALIZED` | As a part of each query that uses it |
| Can differ only in float aggregates of one table, grouped by the device and by more than names, such as a bucket | The same. If two uses need such an aggregate, it reads single readings and not [summaries](../docs/internals/queries.md#summaries), so that their digits agree |
| Can differ otherwise, and is used again | Once, in rounds of its own. The receiving node holds its rows, except those that every use rules out by a plain comparison of the same column. If it reads one table, those columns may differ |
| `AS MATERIALIZED` | The same, and no condition from outside is tested within it |
| A `WITH` query or a subquery with a volatile function | Once, or once for each outer row if it refers to one. In the `FROM` of a subquery that runs for each row it runs with that, unless that is an `EXISTS` or a `LATERAL` that only joins or filters it |

A join with held rows is not co-located: they are sent along, and do not choose the devices to read. If there is a row for each reading or
bucket, the join runs at the receiving node.
