# Comparing answers with PostgreSQL's

## The problem

The planner pushes aggregates below joins, answers from block summaries, decorrelates subqueries and reuses plans by
shape. Each is a chance of a quietly wrong answer, and expected results written by us would share our misreadings.
So PostgreSQL gives the answers. A plain `go test` cannot assume that it is installed.

## Choices

**Digests, not rows.** Each answer is stored as 48 bits of hash under the hash of its query, 18 bytes in all. Rows
would be many megabytes that nobody reviews. The price is that seeing a difference needs `-postgres`.

**Floats.** A digest allows no tolerance, and rounding has edges. Three things keep the test steady:

- The readings are multiples of a quarter, so their sums are exact in any order.
- The generator has three kinds of float: exact, rounded and inexact. It never sorts, groups or compares by an inexact one, such as a standard deviation.
- Floats are rounded to nine digits after multiplying by 1 + π·10⁻¹¹. Without that, round numbers sit right on the edges. Queries that check every digit cast to text.

**Queries that cannot fail.** Servers may evaluate in different orders, so the random grammar has no division by zero or
overflow. The written queries cover errors, and compare their codes.

**Reused plans.** Random queries hardly ever share a shape. Every seventh is therefore an earlier one with some literals changed,
each occurrence separately, so that literals which were equal stop being so.

**Memory and disk.** There is no switch that flushes readings. A few sensors have enough that most of theirs lie in blocks
on disk, and the rest are wholly in memory. The third layout restarts every node, so rows and recent readings come back from disk too.

**Time.** Asking everything in all three layouts takes about two CPU minutes with PostgreSQL. A plain run asks the written queries in
each layout and shares the random ones among them. CI asks everything everywhere.

## What went wrong

- The first generator joined readings to other tables on any shared column. One query with a shrinking window frame over such a
  join kept PostgreSQL busy for ten minutes. Readings now join only on the device key or to `models`, and each query has a deadline.
- Every difference that the random queries showed at first was a tie in the test. `90 days` equals `3 mons` but prints otherwise,
  and so do `1 day -24:00:00` and `00:00:00`. The data no longer has such a pair, and the grammar normalises sums of intervals.
- PostgreSQL's binary form of an infinite numeric has a scale of 32. We send 0, and the test ignores that field.

## What it found

We expected the random queries to find planner bugs by the dozen. The first 10,000 found none, in any layout.
To see whether they reach the code, we measured coverage: a plain run executes 98% of the statements of `optimize`, 90% of `exec`, 95% of
`exec/aggregate` and 88% of `bind`. The main gap was paging of large partial results, which `-readings` was added for.

Other seeds did find a wrong answer, in 3 of 120,000 queries. `x NOT IN (subquery)` was NULL if the subquery's filter had removed a NULL:
the executor took a vector's having a slice of null flags to mean that some were set. The comment on `Vector.Nulls` invited that reading, and now
says otherwise. The query is in `joins.sql`. After the fix, 270,000 queries on nine new data sets showed only two more ties between intervals, and 2,500 queries with
2,000 readings a sensor showed no difference. So 10,000 queries guard against regressions, but a change to the planner deserves a few more seeds.

The written queries found missing features, such as `corr`, and pgJDBC found one more, the field selection in its query for primary keys.

As a one-off, every function was also called on both servers with extreme arguments, 15,000 calls in all. That found two small
mistakes: the largest number of hours was refused in an interval, and `FM` before plain text was printed. The other
differences were refusals, the order of two errors, or results at the very ends of a type's range.

Against PostgreSQL 17 instead of 15, three written queries differ. One needs infinite intervals, and two show the scale of
`numeric ^ integer`, which changed in 16. The recorded answers are those of 15, which Debian ships.
