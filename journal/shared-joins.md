# Sharing a join's right side

## The problem

On a hot line, thousands of queries a second filtered the same work orders on `status`, counted them by device, and hashed the same model names.
In a profile of `veltra`, building the right sides of joins was 8% of all CPU. It also grew with every closed order, which real plants keep.

## Options

| Option | Verdict |
| --- | --- |
| Dictionary codes for text in cached rows | Reasoned: makes each row cheaper, but still visits every closed order |
| Let concurrent queries wait for one that is building | Reasoned: they have different snapshots, and waiting costs a wake-up |
| A table of sides in the executor, by a hash of rows and plan | Reasoned: needs its own eviction, and keeps dead rows alive |
| **Keep the built side with the cached rows that it came from** | Built |

Cached rows are immutable, and already know the stamps at which they are right. So whatever is computed from them alone is right at the same stamps, and goes
when they go. A change to a work order replaces one group's rows, and the next two queries build that group's side again.

A side is kept at its second miss, so one with a parameter that never repeats, such as `opened_at > now() - ...`, displaces nothing. It is built for all the
group's devices, though the query may read fewer. If that fails, say by a division by zero in a row that the query would not have read, the query builds its own.

`BenchmarkLine` on a busy machine, hot, before and after: `line` 216 to 130 µs, `at_risk` 126 to 54, `line_by_model` 171 to 124.

## A line in 200 ranges

I expected the operators' cost for each small batch to be the largest. It was a walk through all of a follower's copies for each range, a fifth of all CPU. After that,
each range was a chain of two dozen cache misses, so prefetching now goes on from one range's view into the next.

Joining neighbouring ranges' batches was not built. By the profile it would save only the operators' share, about a third of a query, while
the nodes that lead the 200 ranges are busy closing and feeding them.

With those ranges closing less often as well, `STEP=10 scripts/bench-stalls` had a p99 of 74 and 262 ms in its two steps with stalls, in one run. Before that change it had 3,490 and 741. The target is 100.
