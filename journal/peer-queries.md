# Other systems' tests as a source of wrong answers

## The problem

Our differential test asks PostgreSQL only what we thought of asking. PostgreSQL's own regression queries and TimescaleDB's
bucket and gap-fill tests ask what their authors thought of, and some of those got another answer from Shoal with no error.

## Method

By hand, each statement of a file went to the peer. Before a `SELECT`, the tables that it names were copied to Shoal, and both
answers were compared as sorted rows, floats to 12 digits. Queries that need the peer's catalogs, clock or user-defined
objects are left out of the counts. Nothing of those suites is in this repository: each kind of fault became a query of our
own under `internal/sql/testdata`.

| Peer | Queries | Other rows, before | After | Refused by name, after |
| --- | --- | --- | --- | --- |
| PostgreSQL 15.18: dates, intervals, aggregates, windows, joins, subqueries, numbers, strings, arrays | 3,921 | 65 | 8 | 585 |
| TimescaleDB 2.28.3: gap filling and buckets | 332 | 13 | 0 | 21 |

Six of the eight depend on the order of tied rows, and two are the last digit of a variance with 1,000 decimals. Both are in
docs/functions.md. Not counted above: 14 calls of `pg_get_viewdef` on views that the copying had made into tables. A further 56 queries get an error
other than `0A000` where the peer answers, 40 of them for values past Shoal's documented range. 29 get an answer where the peer has an error.

## Fixed cases were not enough

A suite has one query for each fault that somebody once reported. So we also drew random calls of the date, template and
pattern functions, and random grouping sets, frames, nested aggregates and gap fills, and sent them to both.

- Of 3,000 random `to_timestamp` and `to_date` calls, the old scanner gave another value for 110 and accepted 308 that PostgreSQL rejects. It had been
  written from the manual, which does not say how spaces and separators are counted. After a rewrite from the observed rules, the same seed gave 6 and 11,
  nearly all with an ordinal suffix on a zone, which was then fixed too, or with a weekday given twice.
- Our first fix for one column under two names (`GROUP BY kept, ROLLUP (rolled)`) matched the suite and failed 81 of 2,500 random queries. A third use of the
  expression can mean either key. That is now refused, and the rest agree.
- Go's regular expressions skip an empty match that follows another, and choose matches as Perl does. Searching from a position with one character of
  context fixed the first. For the second, PostgreSQL wants the shortest match if the first quantifier is not greedy. Finding that takes quadratic time, so the
  patterns where it matters are refused.
- **The worst find was in no suite.** Random groupings and conditions over stored readings, meant to test odd time zones, showed that
  `GROUP BY date_trunc('week', ts)` with a condition on the day summarized whole weeks and judged each by its Monday. It failed once in 2,000 queries,
  on St. John's change of clocks, and we first blamed the zone. It was wrong in UTC too. The planner had capped every unit at a day before comparing
  them, which is harmless for months, whose cells are days, and not for weeks. After the fix, 4,000 such queries with more weeks among them agreed.

## Clients

| Need | Options | Choice |
| --- | --- | --- |
| asyncpg's look-up of types uses `WITH RECURSIVE` | Recognise its text, or build the feature | Built. The text changes with the version, and users have parts lists. It runs at the receiving node and streams, so `LIMIT` ends an endless one |
| `pg_index.indkey` starts at 0 | A lower bound in every array value, or in the type | The type. Values stay as stored, and only six functions deal in subscripts. A cast to an array starts at 1, unlike in PostgreSQL |
| psqlODBC declares cursors `WITH HOLD` | Copy the rest at commit, as PostgreSQL does, or keep reading | Keep reading. A cursor already has its own snapshot and needs no lock, so memory stays flat. It ends when the snapshot does |
| SQLAlchemy calls `json_build_object` | A function that returns text, or a type | A `json` type with no operators. Drivers decode by the column's type |
