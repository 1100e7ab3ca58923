# A commit that failed left a table without its companions

**How it showed.** Found by a tester, a model that wrote none of the code. A transaction lengthened a retention, truncated the rejected readings and loaded readings, and was canceled in its commit.
From then on rejected readings were kept nowhere, and `shoal.definitions` failed. It came with [the commit in steps](failed-commit-dropped-the-table.md).

**Cause.** The longer retention must be stored before the readings. The table's whole new definition was stored with it, and named a companion that the failure then dropped.

**Fix.** What is stored early is the stored definition, with only the new columns or the longer period. A shorter period and a restarted sequence had come early in the same way.

**Tests.** `TestCommitThatFailsLeavesOnlyTheDefinitionsThatItsWritesNeeded`.

**Cost.** None.
