# Replies without rows piled up outside the budget

**How it showed.** A reader's statement with 8 million warnings killed a node. So did a message of 12,000 empty results with 1,500 columns each, also in the console.

**Found by** a tester, a model that wrote none of the code.

**Cause.** Within one message, only rows made a connection send its output, or made the console charge for its results.

**Fix.** A connection also sends after a notice and at a statement's end. The console charges for columns before their statement runs.

**Tests.** `TestRepliesWithoutRowsDoNotPileUp`, `TestResultsWithoutRowsCountTowardTheBudget`.

**What failed on the way.** Another tester showed that unread errors which quote a value of 30 MB still took a node to twice its budget. Each field of an error is now cut at 16 KiB (`TestAnErrorQuotesOnlyTheStartOfALongValue`).
That cut was on the SQL port only, and a third tester did the same through the console. It is now in `sqlstate.From`, which every way out uses (`TestTheConsoleQuotesOnlyTheStartOfALongValue`).

**Cost.** The console refuses such a text once the budget is spent.
