# `shoal.backfill` left rows that it had moved

**Found by** a tester, a model that wrote none of the code.

**How it showed.** One message updated `rejected_readings` and called `shoal.backfill`. The readings were saved and counted as moved, and were still listed as rejected.

**Cause.** The function acts at once. It read the transaction's own rows, and removed the stored ones. The commit then stored its own.

**Fix.** It is refused with `25001` if its transaction has inserted or updated rows of that table.

**Test.** `TestBackfillMovesNoRowThatItsTransactionHasChanged`.

**What failed.** Nothing else was tried.

**Cost.** Such a script must commit first.
