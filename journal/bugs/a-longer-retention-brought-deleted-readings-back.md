# A longer retention brought deleted readings back

**How it showed.** A device's readings were deleted while a new retention hid some. The retention was undone, and those showed again. Tables of rejected readings did the same.

**Found by** a model that tried the bugs which other systems' users have reported.

**Cause.** A `DELETE` took only what its snapshot showed.

**Fix.** Where a retention hides anything that is not freed, the statement's query runs a second time, with its target narrowed to just that. Its other scans of the table still see only what is shown, so `WHERE value = (SELECT max(value) FROM t)` means what it did.
The command tag counts the shown readings, as a `SELECT count(*)` would, and a notice the others.

**Not chosen.** Refusing: some readings lie between the two cutoffs at all times, so every `DELETE` of a whole device would fail. One pass with nothing hidden: subqueries and the count would change.

**Tests.** `TestALongerRetentionBringsBackNothingThatWasDeleted`, `TestATransactionDeletesItsOwnHiddenRejectedReadingsAndOthers`, `TestADeleteOfHiddenReadingsThatNoRollupHasLeavesItRight`.

**Cost.** One more query is planned and run for a `DELETE` on a table with a retention.
