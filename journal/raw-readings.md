# Single readings, four at a time

## The problem

Summaries hide what a reading costs. Condition monitoring asks for RMS, fits, histograms, percentiles and differences over sensors that report 10 to 100
times a second, and each of those took 9 to 110 ns a reading. One such hot spot overloaded six nodes. The target was twice DuckDB's speed on one thread.

The operators already passed vectors. The time went to what they did with them: three indirect calls for each row of a function, a `numeric` for each epoch, a hash
for each row of a key that changes once in a thousand, copies in the window, and a frame that was summed anew for each row.

## The roofline

A reading is about 2.5 bytes, so memory is no limit. It must be unpacked and, to come back bit for bit, divided by a power of ten. AVX2 divides four floats in about five
cycles, which is 0.35 ns a reading here. Each further step over a vector in the first cache is 0.1 to 0.2 ns. So a query of three steps has a floor near 0.8 ns, and
one with a scattered write for each reading, such as a histogram, near 1.5. These are reasoned from the instructions' throughput.

## Options

| Option | Verdict |
| --- | --- |
| Compile each expression to one loop | Reasoned: Go has no JIT, and closures are not inlined |
| Go's `simd/archsimd` | Needs `GOEXPERIMENT`, so a plain `go build` would be slow |
| AVX-512 | Reasoned: the small machines that Shoal is for often lack it |
| Compute on the packed integers | Reasoned: exact only for sums and thresholds, which summaries already answer |
| **A few AVX2 loops, each with a plain Go twin, under the same operators** | Built |

A kernel covers only ordinary arguments. On a NaN, an overflow or an underflow it declines, and the function's one definition runs the batch again. So errors stay PostgreSQL's.
The twins add in the same four lanes and never fuse a product, so an answer does not depend on the processor.

Summing in lanes makes the digits depend on where batches end, and batches used to end with blocks, which replicas cut differently. A page that is fetched again from another replica relies on
equal rows. So a scan now fills each batch to exactly 1,024 rows. Calls that two uses of a view must agree on still add one by one.

## What each step gave

`BenchmarkRaw` over one sensor, in ns a reading. The cores were shared with other work, so a figure can be off by half. Each line is the kind that the step was for, just before and just after it.

| Step | Kind | Before | After |
| --- | --- | --- | --- |
| Kernels for unpacking, arithmetic and sums, which went in together | RMS about a set point | 21 | 3.4 |
| Powers of 2 to 4 as products, in the order of `math.Pow` | Third moment | 65 | 3.2 |
| An epoch that is cast to a float is never a `numeric`; moments of a run at once | Fit | 42 | 3.2 |
| Regressions are split into parts, where they fetched every row | Fit over 100 sensors | 120 | 2.6 |
| A run of equal keys is hashed once | RMS by second | 61 | 7.5 |
| Scattered repeats of a number are found in a table of 1,024 | Histogram | 10.6 | 7.7 |
| `AND`, `OR` and `CASE` work out cheap operands for all rows, and choose afterwards | `CASE` | 25 | 3.5 |
| The same with NULLs, and `greatest` too | Increase of a line's counters | 44 | 12 |
| Selection with sampled pivots and no branch | Percentile | 29 | 2.9 |
| Top-N compares a batch with its cutoff at once | Ten farthest | 18 | 2.6 |
| A window does not sort or copy rows that are in order | Lag | 132 | 54 |
| Lag and lead hold a batch, and not the partition | Lag | 54 | 6.3 |
| Frames slide on two stacks, with nothing subtracted | Mean of 100 rows | 441 | 49 |
| A logarithm of our own, for single values too | Logarithm | 8.9 | 4.7 |
| A join looks up a run once, and tests pairs in place | A limit from a joined table | 31 | 12 |
| Common floats are computed once | Kurtosis over 100 sensors | 8.8 | 5.6 |
| Large trees are kept weakly; percentiles share their values | Three percentiles | 30 | 4.2 |
| Times are not decoded unless they are used | `FILTER` | 1.4 | 1.0 |

A fast sensor has only 2.7 minutes in memory. Keeping more blocks there would change a rule that replicas must agree on, and would cost memory for sensors that nobody reads. So the
cache of archived blocks now takes up to two hours of such a sensor, and a run that has gained a block is extended, where it was read again.

## The result

Of 29 kinds over one sensor and over 100, 52 of the 58 cases are at least twice as fast as DuckDB 1.5.1 on one thread. One kind is slower: `count(DISTINCT value)`, at 0.98 and 0.83 times its speed.
[performance.md](../docs/reference/performance.md#single-readings) has the figures. The benchmark takes DuckDB's fastest run and Shoal's mean, which favours DuckDB on busy cores.

On a cluster the gain is much smaller, since ingest and each query's fixed cost remain. This is `--workload condition --scale 0.2 --query-rate 500 --duration 20s` on three nodes that share two busy
cores with the generator, alternating, with seeds 1 to 3. No answer was wrong or failed. The two builds also differ in all the other work between them.

| Build | p50, ms | p99, ms | Cores |
| --- | --- | --- | --- |
| `aa28e93` | 5.7, 6.4, 7.2 | 48, 93, 121 | 0.90, 0.88, 0.77 |
| `c5c678d` | 3.2, 3.5, 3.2 | 22, 73, 17 | 0.72, 0.72, 0.68 |

Later, repeated floats were numbered through a small table in front of the hash table, short decimals came to travel packed, and the logarithm's polynomial was split into independent halves.
These are the ranges of three runs on busy cores, in ns a reading.

| Kind | Shoal | DuckDB |
| --- | --- | --- |
| `count(DISTINCT value)`, of one sensor; of 100 | 8 to 13; 7.3 | 15; 9 to 14.6 |
| A fine histogram | 7; 4.7 to 6 | 16 to 20; 17 |
| A percentile of 100 sensors | 8.3 | 26 to 32 |
| A logarithm | 3.0; 3.5 to 4.1 | 4.4 to 7.5; 4.2 to 7.1 |

So none is slower than DuckDB now, but the first and the last are not twice as fast.

## All the kinds

One device's groups then stopped hashing that device's number, which lets them use the small table. By itself, on busy cores, that took `count(DISTINCT value)` of one sensor from 12 to 15 ns
down to 6.3 to 7.8, and a fine histogram from 9.1 to 11 down to 5.6 to 7.5. Fused products took the logarithm from 3.6 to 4.4 down to 2.9 to 3.1. Its Go twin calls `math.FMA`, so the bits still agree.
A small table of 16-bit numbers, with or without a second loop in place of its branch, gained nothing that could be told from noise, and was dropped.

These are medians of three alternating runs at `082536b`, in ns a reading, over one sensor and over 100. Each had four cores of a machine whose other cores were overloaded.
The first kind is answered by summaries. Five of the 58 medians are under twice DuckDB's speed, and none is slower. One single run of the logarithm was.

| Kind | `aa28e93` | Now | DuckDB | Times faster, in the worst run |
| --- | --- | --- | --- | --- |
| rms | 0.09, 0.06 | 0.08, 0.04 | 9.7, 6.9 | 106, 126 |
| filter | 5.2, 5.4 | 0.99, 0.83 | 6.5, 7 | 6.5, 8.5 |
| percentile | 41, 61 | 3.8, 6.6 | 25, 36 | 6.5, 4.1 |
| histogram | 38, 28 | 5.6, 4.4 | 13, 14 | 1.5, 2.5 |
| moment | 73, 52 | 2.9, 2.8 | 25, 16 | 8.2, 5.3 |
| fit | 81, 120 | 4.4, 3.1 | 11, 9.5 | 2.4, 2.4 |
| lag | 159, 57 | 7.8, 7.2 | 137, 97 | 15, 13 |
| rms about a set point | 35, 72 | 3.3, 3.2 | 6.4, 6.1 | 1.5, 1.6 |
| rms by device | 12, 12 | 2.5, 2.4 | 22, 26 | 8.1, 9 |
| rms by second | 58, 57 | 5.6, 4.3 | 61, 53 | 9.4, 10 |
| bands | 18, 19 | 3.3, 3 | 33, 25 | 9, 8.2 |
| outside a band | 24, 26 | 2.8, 2.5 | 11, 7.1 | 3.5, 2.6 |
| either side | 27, 28 | 1.7, 1.8 | 12, 12 | 5.7, 5 |
| case | 22, 26 | 3.3, 3.2 | 16, 13 | 3.6, 3.4 |
| excess | 19, 15 | 2.2, 1.8 | 16, 13 | 5.7, 6.1 |
| three percentiles | 117, 126 | 5.5, 12 | 77, 86 | 8.9, 7.2 |
| median by minute | 56, 64 | 6.6, 10 | 83, 60 | 9, 5.1 |
| fine histogram | 45, 35 | 7.6, 6.5 | 19, 21 | 2.4, 2.7 |
| heat map | 43, 58 | 7.9, 8.9 | 47, 49 | 4.2, 3.3 |
| distinct | 21, 36 | 8.1, 6.7 | 16, 9.9 | 1.9, 1.5 |
| kurtosis | 117, 353 | 4.2, 5 | 43, 35 | 7.3, 6.7 |
| logarithm | 24, 61 | 2.9, 2.7 | 7.4, 4.9 | 2.4, 0.96 |
| fit by device | 230, 161 | 17, 19 | 58, 61 | 2.7, 2.9 |
| farthest | 21, 22 | 2.5, 2 | 7.4, 12 | 2.4, 4.5 |
| rate | 221, 107 | 17, 15 | 118, 170 | 6.3, 8.3 |
| crossings | 132, 31 | 6.9, 7.3 | 81, 138 | 11, 17 |
| moving mean | 534, 318 | 36, 21 | 202, 167 | 4.7, 4.7 |
| moving peak | 616, 424 | 45, 58 | 547, 371 | 12, 5.1 |
| running sum | 250, 113 | 25, 21 | 193, 327 | 5.3, 13 |

## Wrong guesses

- I expected the kernels to be most of the work. The largest ratios came from hashing less, and from not allocating: a tree that held over 4 MiB was dropped after each run, and growing its vectors again took five times the query.
- Sharing three percentiles' values gained nothing by itself, for that same reason.
- A kernel that was a closure ran at a third of the speed of its body. The compiler inlines the closure's maker, and then inlines nothing into the copy. `//go:noinline` on the maker cures it.
- Shifting a regression's values to an origin turned an infinite input into an infinite covariance, where PostgreSQL has NaN. `TestQueriesOfFastSensorsMatchPostgres` found it in its first run.
- DuckDB and Shoal differ from the sixth digit on `corr(value, extract(epoch FROM ts))` over 29 seconds. The benchmark now subtracts a start from the epoch.

## One deliberate difference

`extract(epoch FROM ts) / 3600` is a `numeric` that is rounded to 16 digits or more, and then to a float. As the direct argument of a sum, mean, variance or regression of floats it is divided as a float, which can
differ in the last place. Such an aggregate's last digits differ from run to run anyway. Everywhere else the result has the same bits.

## What is left

- `count(DISTINCT value)` is three cache misses a reading, as in DuckDB.
- A percentile over several devices sends every value to the receiving node, which is most of its cost.
- Frames hold their whole input. Streaming them as lag does would make a variance's digits depend on where a batch ends.
- Division of numerics, and `round(value::numeric, 1)`, still go a row at a time.
- Text readings that are cast to floats take about 120 ns each: half for the casts, and half for the blocks' dictionaries.
