# Values, and functions written once

Figures are Go benchmarks on one core of a busy 32-core EPYC, so trust the ratios. The rejected options
were measured with throwaway benchmarks. `BenchmarkText` and `BenchmarkApply` time what was kept.

## The problem

Storage, the log, the executor and the protocol all pass SQL values, and the whole job has ten cores.
Answers must also equal PostgreSQL's to the last digit of a numeric. The line query shows both needs:
`sum(v.n)` is a numeric, and every reply prints some.

## What a value is

| Option | Result |
| --- | --- |
| `any` holding Go types | 44 ns and one allocation for each float stored. Rejected |
| A 32-byte struct: a string, 64 bits, 32 bits and a tag | 1.6 ns, no allocation. **Kept** |
| The same with an `unsafe.Pointer` in place of the string | Not built. It has room for a full interval, but `==` would compare addresses |

An interval has 128 bits, which leaves none for a tag. The months therefore share a word with the kind and
have 24 bits: 699,050 years, more than lies between any two timestamps. Go keeps a struct of up to
four fields in registers, which is why the kind is not a fifth field.

A value knows its kind, not its type. Widening an integer, or turning `varchar` into `text`, is then no work, and
`int4 = int8` needs no cast that would hide a key column from the planner. The cost is that printing needs the
type passed in.

A `regclass` prints as a name, but printing has no catalog. So its value is the name, and the casts to and
from `oid` do the lookup. Arrays hold their encoded elements in the string, which keeps values comparable.
That makes a subscript linear in the array's length, which only catalog queries exercise.

We first gave values a hash as well. The executor groups by encoded keys and never called it, so it is gone.

## Numerics

Grafana's default bucket is `floor(extract(epoch from ts)/300)*300`, all in numerics. Division keeps 16 to 20 digits, so the
dividend of an everyday quotient does not fit 64 bits. With `math/big` that division took 990 ns and 11 allocations. With a 64-bit
coefficient and a 128-bit product it takes 12 ns and none. `math/big` remains for whatever does not fit, and
`TestDecimalsAgreeWithFractions` checks both paths against exact fractions round that edge.

We did not use a decimal library. Each has its own rules for a result's scale, and PostgreSQL's come from its
base-10,000 digits, so the rules were most of the work.

## Text and binary formats

pgx's `pgtype` was the plan. It reads only what a server writes, and refused both `2026-01-05T10:00:00.123Z` and
`10 mins`, which clients send. It was also slower to write:

| | `pgtype` | Ours |
| --- | --- | --- |
| Write a `timestamptz` | 326 ns, 2 allocations | 58 ns, none |
| Write a numeric | 414 ns, 3 allocations | 57 ns, none |
| Read Grafana's timestamp | Refused | 104 ns, none |

We expected to need a fast path for ISO timestamps beside the general parser. One scanner that never allocates was
quick enough, so there is one.

## One definition for rows and vectors

A function is plain Go, such as `func(a, b float64) (float64, error)`, and generics derive its row form and a
loop over vectors. Writing kernels by hand would have put each rule for overflow and NULL in two places.

| `float8 * float8`, for each row | |
| --- | --- |
| Through values | 33 ns |
| The derived loop, with a call for each row | 6 ns |
| A bare loop that hands the vector to the derived one on seeing infinity, NaN or an underflow | 2 to 3 ns |

The third is kept for the four float operators only. It holds no rule about errors: it just notices that one may apply.
`TestVectorsAgreeWithRowsOnExtremeValues` runs every function both ways.

The derived loop first indexed slices of integers, floats and strings, and everything else went through values. Profiles of
time-weighted means showed the cost of that, so it now reaches any type through a small accessor. The least of five runs, in ns a row:

| | Slices | Accessors (kept) |
| --- | --- | --- |
| `timestamptz - timestamptz` | 20 | 10 |
| `extract(epoch FROM ts)`, which also stopped folding the unit's case | 21 | 9 |
| `numeric::float8` | 15 | 10 |
| `bigint + bigint` | 4.0 | 7.2 |
| `abs(float8)` | 2.7 | 4.6 |

Two loops would have won both ways. We kept one, because integer arithmetic rarely runs for each reading.

## Buckets in a time zone

At first a bucket function could report only a fixed origin and width. Zoned and monthly buckets then read every
reading instead of block summaries. Now `Function.Grid` reports cells on which the function is constant, until the zone's
next change of offset. Months use days as cells.

Stating that property exposed a mistake. To stop a bucket in the repeated autumn hour from starting after its reading, we had moved back any
start that lay in the future. That also caught starts inside the skipped spring hour, and split one cell between two results.
The move now applies only where the wall clock really shows the time twice.

`time.LoadLocation` takes 19 µs and 44 allocations, and a replica learns the session's zone by name with
every fragment. pgJDBC always sets a zone, so loaded zones are kept for the life of the process: 19 ns.
