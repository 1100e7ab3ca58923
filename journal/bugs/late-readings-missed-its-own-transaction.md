# `late_readings` did not hold for the readings of the transaction that set it

**Found by** a model that tested changes to data and definitions.

**How it showed.** The manual's first example of a correction, sent as one message, rejected the correction as a `conflict`.

**Cause.** A commit saves readings before definitions, and brought forward only longer limits.

**Fix.** The transaction notes each table that it writes under its own choice, and the commit stores that choice ahead of the readings. Readings that were written before the change go by the old one. A commit saves a table's readings at once, so `25001` refuses readings under two choices, and a second change after them.

**Tests.** `TestReadingsGoByTheirTransactionsChoiceOfLateReadings`.

**Cost.** One more change of the catalog in such a commit. If the commit then fails, its `40003` says that options were saved.
