# Two transactions both took one row, if one then truncated or dropped its table

**How it showed.** Two transactions each debited the last 10 of one balance, deleted one job or inserted one key, and recorded that in another table.
One then ran `TRUNCATE` or `DROP TABLE`. Both committed, at either isolation level and with no fault.

**Found by** a tester, a model that wrote none of the code.

**Cause.** The commit discarded the changes to a removed table, and their conflict checks with them. The digest of a table that was read begins only at the removal.

**Fix.** The first change to each row is kept. If the commit deletes the table's rows, those deletions expect the versions that the changes saw, and an inserted key must not be among them.
If it destroys the table, it becomes pending, seals the table, and then looks the keys up and compares the rows.

**Test.** `TestTwoTransactionsDoNotBothTakeARowOfATableThatOneRemoves`. `TestALoneTransactionRemovesATableThatItHasWritten` guards against needless conflicts.

**What failed on the way.** The keys were looked up one line at a time. A tester showed that 4,000 lines on six nodes with links of 5 ms outlasted the commit's lease, each time.
Beyond 16 lines the table is now read once (`TestTheDiscardedChangesOfManyLinesAreCheckedInAFewReads`).
Another tester showed what that costs: with 800 MB of rows behind links of 100 Mbit/s, that read outlasts the lease too, where 10 million rows on local links took 5.1 s.
That is open (`TestAFewDiscardedChangesAreCheckedWithoutReadingTheWholeTable`, expected to fail). A filter on the keys was not tried. The fix stays, since a refusal is better than a row that is taken twice.

Another case is open: in a destroyed table, a row that others left with the same values passes, as `TestARowRewrittenWithItsOwnValuesFailsATransactionThatDropsItsTable` shows.
A query shows no versions, and a doomed table admits no write that would check them. A trial write before the table is doomed would leave a gap until the seal, and was not tried.
A whole fix needs a check of versions that a doomed table admits.

**Cost.** A transaction that writes a stored table and then destroys it takes the steps of a pending commit, needs the table's ranges, and reads the changed keys once more, or the whole table if they are in over 16 lines.
On three local nodes, such a `COMMIT` took under 0.2 s after 60,000 inserts. Tables made in the transaction, and inserts into a table with no primary key, cost nothing more.
