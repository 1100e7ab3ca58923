# Large values were outside the budget

**How it showed.** A reader's short query killed a node: many columns of long strings, a row or an array that names one 30 MB value 400 times, or 300 large constants.

**Found by** a review of the last release.

**Cause.** Memory was counted only where an operator keeps rows, and there by a sample of three strings.

**Fix.** Each of these is now charged to the statement, before it is made where that can be known, or else bounded.

| What | Now |
| --- | --- |
| Results of calls and of set-returning functions, compiled patterns, and every vector of a large tree | Charged |
| A row on its way to the client, to `COPY` or to another node | Charged by its length as text |
| `ARRAY[...]`, `ARRAY(...)`, `string_agg`, arrays of percentiles, windows' results, sums of numerics | Charged as they grow |
| A fragment's arguments and spans | Charged |
| Strings that operators keep | Counted exactly |
| Folded constants | Folded only up to 256 bytes. Others are worked out once in a run |
| Literals and arguments such as `1e100000`, casts of arrays, groups of a match, `json_build_object` | Bounded |
| Fragments that a replica remembers, and a query's plans for changed tables | Bounded |

**Test.** `TestWhatExpressionsMakeCountsTowardTheMemoryLimit` and `TestWhatCannotBeInterruptedIsRefused`.

**What failed on the way.** After the first fix, about 80 further shapes were tried on a node of 1 GiB. One still took it past 3 GiB: a plant's name of 30 MB, copied into the span of each of 900 lines.

**Cost.** A statement whose expressions hold over 512 MiB for one batch is refused, where a large node might have run it. So is a row of over about 170 MiB.
The 252 queries of `BenchmarkForms` take the same time within noise: a geometric mean of 178 µs before and after, as the median of three runs.
