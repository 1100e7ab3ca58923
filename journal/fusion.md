# One loop for a line

## The problem

In `veltra` the executor took 22.8 s of 85 in a profile of six nodes, or 114 µs a query. Two thirds of that were the queries of a line or a plant. Each ran its operators once for each batch of
128 devices, and `line` made a row for every device, because it counts the open orders of those that have readings.

A sketch of one loop over flat vectors as wide as a line took 10 µs hot and 42 cold. That is the roofline: 30 to 170 KB that no cache holds.

## Options

| Option | Verdict |
| --- | --- |
| A second executor for the known shapes | Reasoned: joins, filters and expressions written twice, and the next spelling misses it |
| Batches as wide as a line, under the same operators | Reasoned: saves the calls, but still hashes a row for each device |
| Pages as wide as a line | Reasoned: a line folds some group's log every 2.5 s, and each fold would drop them. A range can also end anywhere in it |
| Pages by class for a whole line | Reasoned: the best for charts by model, and useless where classes follow work orders, which change 100 times a second |
| **Add up classes for the whole line, and run the operators once over those** | Built |

Classes existed, within a batch. Now the joins only say which devices are alike, the scan adds each batch's cells to the line's, and when the line ends each class poses as a device for one last run of the
same operators. So every filter, expression, `EXISTS` and join with a small table works, with no code of its own. A batch that does not fit goes through the operators as before.

`count(*)` and sums of a joined column need to know how many devices a row stands for. That is a new figure of the scan, and the optimizer weighs such calls by it.

## What each step gave

`BenchmarkLine` repeats one query on a line of 2,140 devices. CPU µs, on shared cores, before and after all the steps:

| | `line` | `at_risk` | `plant` | `line_chart` | `model_chart` | `line_by_model` | `line_coldest` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 153 | 56 | 1,027 | 102 | 210 | 108 | 115 |
| After | 67 | 33 | 364 | 73 | 146 | 98 | 99 |

On a cluster it is far less. These are seconds under `For each batch of devices` in 10 s of full `veltra` on six nodes and 16 cores, one run each. Runs differ by a tenth.

| Build | Seconds | Of all |
| --- | --- | --- |
| Before | 15.5 | 85 |
| Classes for the line, and counted devices | 13.2 | 78 |
| Also: a batch's classes are shared by all queries, and sliding windows have a front page | 13.9 | 84 |

The last row on an idle 32-core machine, alternating with the first:

| | Before | After |
| --- | --- | --- |
| Seconds under `For each batch` | 19.3, 17.6, 20.2 | 15.8, 21.2, 15.0 |
| Of those, in storage's summaries | 6.9, 5.1, 6.1 | 4.0, 5.9, 3.6 |
| Cores | 12.5, 12.5, 12.3 | 12.1, 12.8, 11.4 |

At a twentieth of their size, on three nodes, the executor's seconds went from 1.37 to 1.25 for `ragged`, and from 2.83 to 2.45 for `shift-review`. That is one run each, and both take the new path.

**So fusion gave about 0.4 of a core, where the sketch promised 1.6.** A later step has a changed batch keep its join's side at the first miss, and reads a class's rows from its key. It was not measured on a cluster by itself.

## Why it fell short

I expected the rows to be the cost. They were a quarter. The rest is spread over some forty functions, each of which pays for touching its code and data once: a loop of 128 steps took 370 to 700 ns on the cluster.
The sketch had neither cold lines nor changing rows.

| What is left under `For each batch`, of 13.9 s | Seconds |
| --- | --- |
| `cell`, which has one or two batches and nothing to fuse | 2.3 |
| Building rows and sides again after a change, or for a cold line; half is the seek in Pebble and the copy | 2.1 |
| Lines with no front page: other pages, plain reads and building | 2.2 |
| Prefetching, which runs at the memory's latency | 1.3 |
| Adding a batch's cells to the line's | 1.3 |
| Classes of changed batches | 1.1 |
| Front pages | 0.8 |
| The last run of the operators | 0.8 |

## What failed

- Numbering classes anew in each query. It is branch-heavy, and cost as much as the rows that it saved. Now the result is kept beside the innermost join's side, and checked against the other sides by address.
- Interned keys for classes (`unique.Make`). Comparing them is free, but each is a microsecond of cache misses to make, and a change to a work order makes 22. That was 0.9 s. Keys are now plain strings with a hash.
- Tail pages for an eighth of a step are gone. A front page is one of those with its edge and the log folded in, and is found without the hash table.
- The first front page prefetched figures that it did not keep, and panicked. No test mixed such queries over several groups; the benchmark did at once.

## What should come next

[A line as a whole](whole-lines.md) says what became of these.

- Give the row cache the changed row when it is applied, so that no reader seeks for it.
- A front page for charts. `control-room` reads each group's log, entry by entry, for every one.
- Top-N by device and queries of one device are not fused. Warm they take 9 to 22 µs from text to rows, so their cost is cold caches and not operators.
