# Planning once for each shape

Figures are from `go test -bench` in `internal/sql` and `internal/sql/parse`, for the `device` query, on a busy shared
32-core EPYC. Trust the ratios.

## The problem

Half of the queries come from clients like Grafana, which paste a device and two times into the text. No two texts are
alike. We expected the parser to be the cost. It is only a fifth of it: a statement that has never been seen takes
770 to 950 µs and about 10,000 allocations, of which parsing is 22%, binding 21% and optimizing 53% (CPU profile). At
10,000 a second that is 8 cores, out of a budget of 10.

## Finding the key

| Key from | Time | Allocations | Gives the literals |
| --- | --- | --- | --- |
| The parse tree | 121 µs | 425 | Yes |
| libpg_query's `Normalize` | 16 µs | 1 | No |
| Our own scanner | 0.27 µs | 0 | Yes |

The scanner is not a lexer. It skips to the next quote, digit, dollar, minus, slash or semicolon, and copies what lies
between. It has to agree with PostgreSQL only on where strings and comments end. `FuzzScan` checks that against the real lexer.

## Which literals may vary

Replacing every literal by a parameter is wrong. `GROUP BY 1`, `numeric(5,1)` and `interval '1' day` are not values.
`7/2` and `7.0/2` have different types. `SELECT x/10 ... GROUP BY x/10` is valid only while the two tens are equal.

Listing those cases in the scanner would be wrong the day that one was missed (reasoned, not built). So the default is
the other way round. **Every literal is pinned**, which means that the plan is reused only if it is spelled the same, unless
the binder itself turned it into a parameter, having checked that the parser read the same text at the same offset. A
case that we miss costs a plan, never an answer.

- A number's class (`int4`, `int8`, `numeric`) is part of the shape.
- Literals in `WHERE`, `ON`, `VALUES` and `SET` are lifted, and so are times anywhere.
- Equal strings share one parameter, and the plan then requires them to be equal. The optimizer needs that to see that a
  subquery is about the same device as its outer query. Equal values in `VALUES` do not share, or chance would multiply plans.
- The select list, `GROUP BY` and `LIMIT` stay constant, since bucket widths and top-N are planned from them.

## The wrong guess

We took it that select lists do not vary (6a1f0bf). But `SELECT 'd0042' AS metric` and `HAVING avg(value) > 0.61` are
ordinary Grafana, and each paid the whole 800 µs. Lifting everything would hide bucket widths from the optimizer. Instead the
cache learns (15957cf): once a shape has 32 plans, the literals with the most distinct values are lifted in later ones. In
`TestPastedLiteralsShareFewPlans`, 200 such statements need at most 34 plans.
`TestCachedPlansGiveFreshAnswers` compares cached with fresh plans on random literals.

## Result

The receiving node's own work for one query, without the read and the socket:

| Sent as | Time |
| --- | --- |
| Prepared | 2.3 µs |
| Pasted literals | 3.4 µs |
| Parse, bind and execute, unnamed | 4.4 µs |
| A new shape | 770 to 950 µs |

A full cache holds about 45 MB. At first any change to the catalog emptied it, which seemed cheap at under a millisecond a
shape. Under steady `CREATE`, `DROP` and user changes that was a tenth of a node's CPU. A query's plan now lists the definitions
that it was bound to, and compares them once for each new version. Comparing definitions, and not a version number in each table,
means that no future kind of `ALTER` can forget to raise one. Other statements are still planned again.

## Long INSERTs

A batch's row count is part of its shape, so batches of varying size always missed: 29,000 to 33,000 readings/s. Since
0377625 the scanner cuts such a statement into rows, and each runs as a one-row `INSERT` from the cache: 550,000 to
650,000 readings/s, with any expression in the rows and no limit on their number. `COPY` decodes 2.1 million a second
from text or CSV, and 3.6 million from binary, on one connection.

## The parser's stack

libpg_query recurses in C without checking, so `SELECT 1+1+...` with 25,000 terms kills the process. A cap on all tokens would
also refuse an `IN` list of a few thousand devices, which is not deep at all. We cap the longest chain instead: the items of
a list count as their deepest, while `UNION` counts across commas. The deparser recurses too, and has its own lower cap.
`FuzzParse` then found what we had not thought of: the lexer is quadratic in a run of `+` signs, so 80 KB of them held a
core for over 10 s, beyond cancelling. Such runs are now counted first.
Plans can also grow exponentially from a short text, through nested `NULLIF` or CTEs that each use the last one twice, so
the binder counts what it builds.
