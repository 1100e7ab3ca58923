# A roll-up ignored retentions in a transaction that wrote its table

**Found by** the new `TestATransactionOfDefinitionsMatchesItsStatementsOneAtATime`, which gives one cluster random transactions of roll-ups, table options, corrections, accounts and functions, and another their statements one at a time.

**How it showed.** After an `INSERT`, the transaction's roll-up showed buckets that its own retention hides. After a shorter retention of the table, it lacked old readings that the commit then saved.

**Cause.** Such a query takes the shown readings from a plain scan, which knows only the table's cutoff. A commit saves by the longer of the stored retention and the new one, and the transaction foresaw it by the new one.

**Fix.** That scan's buckets are tested against the roll-up's cutoff. The second mix gets `25001`.

**What lost.** To add the hidden readings to the roll-up would count twice one that overwrites a stored reading.

**Tests.** That test, and `TestARollupGoesByTheRetentionsInATransactionThatWritesItsTable`.

**Cost.** That refusal.
