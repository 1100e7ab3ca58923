# TRUNCATE kept rows that arrived while it held the old ones

**How it showed.** Found by a tester, a model that wrote none of the code. Beside a `TRUNCATE` of 100,000 rows, a client inserted rows and saw each beside the old ones. Some fifty of them outlived it.

**Cause.** The commit lists the keys, and then holds those rows, which takes time in proportion to their number. A new key conflicts with nothing.

**Fix.** It lists the keys again once the rows are held. A new one is a conflict, after which a lone `TRUNCATE` replaces the table. The listing now includes rows that a retention hides.

**Tests.** `TestRowThatArrivesWhileATruncationHoldsItsRowsDoesNotOutliveIt`, `TestTruncationInATransactionRemovesRowsThatARetentionHides`.

**On the way.** A row that lands between that listing and the decision still stays, as it would beside a `DELETE`. Its `INSERT` overlaps the `COMMIT`, and nothing is lost.
Closing the table in the catalog would not stop a write that had been admitted already.

**Cost.** A second scan, and intents even where one range has all the rows.
