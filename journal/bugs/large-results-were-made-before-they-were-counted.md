# Large results were made before they were counted

**How it showed.** 200 sessions of a reader ran `SELECT length(repeat('a', 30000000))`. A node with a budget of 512 MiB passed 4 GiB, and refused nothing.

**Found by** a tester, a model that wrote none of the code.

**Cause.** A function's result waited for a turn before it was counted. The planner also made such a value, only to find it too large to fold.

**Fix.** A result counts before it waits. The functions that make a large value from small ones, such as `repeat`, `lpad`, `replace` and `format`, and also `||`,
reserve its memory first. In the planner they stop there. The same load now peaks at 490 MiB, and most statements get `53000`.

**What failed on the way.** Counting before the wait was not enough: the peak stayed over 4 GiB, as many statements were making their values at once.

**Tests.** `TestAResultIsCountedBeforeItWaitsForATurn`, `TestALargeResultIsCountedBeforeItIsMade`.

**Cost.** A comparison for each such call.
