# One general engine, fast enough for the mix

## The problem

The target is 20,000 queries/s on about 4 cores of engine time. Six queries in ten read one device,
so set-up cost matters; one in five covers a line of 1,500 devices, so cost for each device matters.
That gave two budgets: 10 µs, and 300 µs (200 ns a device). No code may recognise a particular query.

## Options

| Option | Verdict |
| --- | --- |
| A row at a time, joining on names | Reasoned only: three string hashes for each of two joins take most of 200 ns |
| Compiling queries to closures or to code | Reasoned only: Go cannot inline closures made at run time, and has no JIT |
| A special fragment language (scan, join, aggregate) beside a general engine | Reasoned only: each piece of logic twice, and the next spelling of a query falls off the fast path |
| **One set of vectorised operators on both sides, with rules that move work down** | Built |

Operators push batches upwards, because storage and the router both call back. Each column's vector
has a fixed address that its readers look up when the tree is built, and asking for a column is what
makes it be computed. A tree can be run again, and that one property gives the loop over batches of
devices, `LATERAL`, correlated subqueries and pooling.

Within a batch a device is a number below 128, so a join on the device key indexes an array. The cheaper
side runs first and narrows the devices that the other reads.

## What each decision is worth

Each column is a build with one thing switched off by a one-line edit. `BenchmarkForms`, SQL text to
rows in one process on real storage with no network, 12,000 devices. CPU µs a query, median of five
rounds that ran all builds side by side. The machine (AMD EPYC, 32 cores) had a load of 75 to 150, and
rounds differ by up to 50%, so only large ratios mean anything.

| Query | As built | No summaries | Joins at the receiving node | No narrowing | No pooling | No one-replica plan |
| --- | --- | --- | --- | --- | --- | --- |
| `device` | 9.5 | 20 | 10 | 8.3 | 85 | 13 |
| `latest` | 5.9 | 6.2 | 5.0 | 5.2 | 23 | 5.0 |
| `trend` | 14 | 15 | 14 | 13 | 82 | 12 |
| `cell` | 27 | 131 | 43 | 34 | 129 | 33 |
| `line` | 176 | 2,637 | 542 | 174 | 270 | 198 |
| `at_risk` | 60 | 394 | 551 | 154 | 145 | 62 |
| `plant` | 2,034 | 20,911 | 5,064 | 1,781 | 2,548 | 2,087 |
| One model of twelve | 297 | 2,248 | 2,660 | 1,093 | 308 | 286 |

- Pooling matters most for small queries: building a tree costs several times as much as running it.
- Summaries do nothing for `trend`, whose buckets hold three readings each. (`latest` keeps its own
  rule in that build.)
- The one-replica plan saves little CPU. It is there because `device` would otherwise need a second
  round for its subquery. It relies on equal pasted strings becoming one parameter.

Weighted by the mix this is about 45 µs a query, or 0.9 cores. **A real cluster is about three times
worse.** With six nodes at 8,000 queries/s on the same overloaded machine, fragments took 31% of
3.2 cores, or 124 µs a query. The profile is flat, with summaries in storage the largest part (40%).
Our reading, not proved, is cache misses: a query follows a wake-up and meets cold data.

A second profile (scale 0.1, 10,000 queries/s, load 70) gave fragments 34% of the nodes' CPU. No function had more than 3.2%
of the whole, and the top ones are first touches of memory: edge blocks, the log, a cached table's device numbers. We saw no
change there that is worth 10%. Transparent huge pages for the heap, in one run side by side with a plain build, took 3.30 cores to
3.16 and memory from 2.2 to 3.3 GiB. A second pair was spoilt by other load. Memory is the scarcer of the two, so that was dropped.

At full scale, one aggregate and join over all 480,000 devices took 51 ms. That is a single sample,
from a 20 s run at 2,000 queries/s beside the full ingest.

## The hash table

The first table (5c784ba) compared each row with its candidate, one column after another. It was 24% of
`line`. The second (b4cbbaf) matches by 64-bit hash alone, hashes short strings inline, and then checks
the matches a column at a time; on a true collision it takes a new seed and starts over.

| `BenchmarkTable`, ns a row, five runs | First | Second |
| --- | --- | --- |
| A line and a model | 23 to 35 | 13 to 19 |
| Runs of one device number | 5.6 to 9.5 | 1.9 to 3.4 |

We expected to see that in `line`, and could not: 182 against 176 µs is noise on this machine. The second
stayed on the strength of the isolated figures.

## Aggregates split in the plan, not in the accumulators

`avg` becomes a sum and a count, and a variance a spread, a sum and a count, all as ordinary columns.
So there is no format for partial states, results from several replicas can simply be joined end to end,
and one rule serves three purposes: the merge, aggregating below a join, and reading summaries.

At first, merging variances went through each part's rounded mean, and we loosened a test to fit: 3 parts in 10^7
for values near 10^12. That was wrong, because PostgreSQL is exact on the same data. [variance.md](variance.md) has the fix.

## Results that do not fit

A page ends between devices, which fails for one device with a long history: a message holds 64 MiB.

- A cursor of sensor and time would resume exactly, but only for a bare scan. Not built.
- **Run the fragment again on that device and skip the rows already sent.** This also covers sorts and
  windows. It is quadratic in the number of 16 MiB pages, and is allowed only where every replica
  returns the same order.
