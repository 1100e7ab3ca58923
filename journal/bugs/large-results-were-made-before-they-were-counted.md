# Large results were made before they were counted

**How it showed.** 200 sessions of a reader ran `SELECT length(repeat('a', 30000000))`. A node with a budget of 512 MiB passed 4 GiB, and refused nothing.

**Found by** a tester, a model that wrote none of the code.

**Cause.** A function's result waited for a turn before it was counted. The planner also made such a value, only to find it too large to fold.

**Fix.** A result counts before it waits. The functions that make a large value from small ones, such as `repeat`, `lpad`, `replace` and `format`, and also `||`,
reserve its memory first. In the planner they stop there. The same load now peaks at 490 MiB, and most statements get `53000`.

**What failed on the way.** Counting before the wait was not enough: the peak stayed over 4 GiB, as many statements were making their values at once.
A tester then reached 3.4 GiB with `regexp_replace`, whose result grew uncounted within one match. It now measures its result first, and that load peaks at 480 MiB.
`array_replace`, `json_build_object`, `encode`, casts of arrays and the groups of a match had the same gap, and reserve too.

**Tests.** `TestAResultIsCountedBeforeItWaitsForATurn`, `TestALargeResultIsCountedBeforeItIsMade`, `TestAResultOfManyCopiesIsCountedBeforeItIsMade`.

**Cost.** A comparison for each such call. `regexp_replace` reads its replacement twice for each match.

## A query that had run before counted nothing

**How it showed.** With values of 3 MB, the same load still peaked at 1,050 MiB. A heap profile had 770 MB of them.

**Cause.** A tree of operators that holds up to 4 MiB goes back to its pool. Its next run reserved only what it needed beyond that.

**Fix.** A run first reserves what its tree has kept, at the receiving node and at a replica. With no room for that it takes a new tree, so a small query is not refused for a large one's leftovers. The load now peaks at 470 MiB.

**Test.** `TestAQueryThatHasRunBeforeStillCountsItsMemory`.

**Cost.** A run whose tree holds 64 KiB or more takes the budget's lock twice.
