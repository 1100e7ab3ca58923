# TRUNCATE kept rows that arrived while it held the old ones

**How it showed.** Found by a tester, a model that wrote none of the code. Beside a `TRUNCATE` of 100,000 rows, a client inserted rows and saw each beside the old ones. Some fifty of them outlived it.

**Cause.** The commit lists the keys, and then holds those rows, which takes time in proportion to their number. A new key conflicts with nothing.

**Fix.** Once the rows are held, the commit fences the table in every range, and lists the keys again. A new one is a conflict, after which a lone `TRUNCATE` replaces the table.
A fence is an intent on all of a table's keys: a writer waits for it or aborts its commit, whose next attempt lists them anew. The listing includes rows that a retention hides.

**Tests.** `TestRowThatArrivesWhileATruncationHoldsItsRowsDoesNotOutliveIt`, `TestRowThatArrivesJustBeforeATruncationCommitsDoesNotOutliveIt`, `TestTruncationInATransactionRemovesRowsThatARetentionHides`,
`TestNoRowThatWasSeenBesideTheOldOnesOutlivesATruncation`, `TestAWriteThatPassesAFenceIsFollowedByAnotherCheck`, and `storage/fences_test.go`.

**On the way.** The first fix only listed again, so a row that landed between that listing and the decision still stayed.
Closing the table in the catalog would not stop a write that had been admitted already.

**Cost.** A second scan, and intents even where one range has all the rows. Two more entries in the log of every range that can have the table's rows, which so needs its majority, and one more wait for the clock.
A writer of the table can wait 500 ms. If the coordinator dies and the range of the small tables is down, it is refused for up to 30 s. A row that arrives
while the commit saves its readings now ends it with `40003`. There is a new command, and a new list in a range's header.
