# A COPY of long lines killed a node

**How it showed.** Lines of 8 MB went to a table in which another column has a default. The first should have failed, as a row has 1 MiB. A review of the last release found it.

**Cause.** 1,024 lines were gathered for their defaults before any was checked or counted.

**Fix.** That batch also ends at 256 KiB. A long line counts toward the memory budget while it is read, and a short value does not keep it in memory.

**Tests.** `TestCopyRefusesALongLineBeforeItReadsMany`, `TestLineOfACopyCountsTowardTheBudget`.

**Cost.** A line needs up to five times its size of the budget.
