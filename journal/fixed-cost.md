# What a small query costs

## The problem

In `veltra`, SQL takes about 230 µs a query on a cluster, and a third of that in a benchmark that repeats one query. A miss of all caches takes 300 to 500 ns on that host, and
nothing stays in a cache that six nodes share. No function has more than 3%.

## Options

The first two ran on two nodes each of one cluster, beside two that were unchanged. Figures are CPU seconds in a query's operators outside storage's summaries, in 12 s.

| Option | Result |
| --- | --- |
| Unchanged | 5.2, 5.7 |
| Reuse the tree of operators that ran last, in place of one for each processor | 5.7, 5.9. A node has only three or four processors. Not committed |
| Also list each tree's memory by reflection, and prefetch it all before a run | 5.6, 5.0, and nothing in the query's total. The prefetches took 11 µs, which was what they saved. Not committed |
| Let concurrent queries share an answer | Reasoned: only prepared queries on the hot line have equal windows. A node's round has 0.3 of each kind at 20,000 a second, and at ten times that rate it would save about 6% |
| **A page for the filled part of the log** | Built (`0af91ea`). The log was a third of a hot line's time in storage |
| **A tail page for each eighth of a step**, where many windows start together | Built (`a8e9f75`). With a simpler loop for scattered readings, the hot `line` went from 163 to 126 µs in `BenchmarkLine` |
| **Read a parameter without its vector, and narrow a key in place** | Built (`d322f74`). About 3% of SQL by the profile, which is too little to measure on a cluster |

## The most queries

It was feared that peak throughput had halved since 0.1.0, from figures of two hosts. Side by side, with six nodes on eight cores and one plant, it had not:

| Queries a second | p99 of 0.1.0, ms | At `dcba960` |
| --- | --- | --- |
| 20,000 | 15 | 12 |
| 30,000 | 26 | 31 |
| 40,000 | 61 | 49 |
| 50,000 | Behind, at 41,300 | Behind, at 43,400 |

## A line in 200 ranges

On one-core nodes a query of such a line took 2.6 ms, or 13 µs a range, and the nodes were 70% busy before any stall.

| Part | Share | Change |
| --- | --- | --- |
| Summaries, and prefetching for them and for the joins | 42% | None. Each range has its own column, index and rows: about a hundred cache lines for seven devices |
| Operators | 24% | None |
| Metering each range | 10% | A read of more than 16 ranges is charged to a random sample of them |
| Finding each range in the directory, and twice among the copies | 9% | A node that holds them all, and is ready, searches once (`6166815`) |

Metering fell from 2.6 s of a profile to 0.6, and finding from 2.2 to 1.7: each copy's own description is still a few cache misses. The nodes were no less busy.
`STEP=10 scripts/bench-stalls` had a p99 of 104 ms with no stalls and 147 and 167 with them before, and 116, 479 and 553 after, when the draw gave 14 stalls and not 9.
The target of 100 is missed by far on that host. Only a copy that spans many ranges would remove the first two parts.
