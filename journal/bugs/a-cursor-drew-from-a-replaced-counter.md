# A cursor drew from a counter that its transaction had replaced

**Found by** a model that tested the fixes of access and definitions.

**How it showed.** A cursor's `nextval` after `TRUNCATE ... RESTART IDENTITY` gave a value that came again after the commit.

**Cause.** A cursor keeps the catalog of its `DECLARE`.

**Fix.** It gets `25001` if the transaction's sequence has another counter.

**Tests.** `TestACursorDrawsFromNoCounterThatItsTransactionHasReplaced`.

**Cost.** None that was measured.
