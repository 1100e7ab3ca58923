# A long INSERT could store the wrong literal, and saw its own rows

**Found by** a review of the last release.

**How it showed.** A prepared upsert with 24 literals or more set a column to the literal of its `RETURNING`, after 40 others of its shape. In a transaction, the
subqueries of one `INSERT` of readings counted 0, 1, 2 readings in an empty table.

**Cause.** Such a statement is planned a row at a time. The arguments of `DO UPDATE` came from the plan that the cache then had for the first row, which may lift other literals than
the prepared one. And each row's query took the transaction's writes anew.

**Fix.** The arguments come from the literals of the very plan that uses them. The transaction's writes are taken once, when the statement starts.

**Tests.** `TestPreparedLongInsertKeepsItsOwnLiterals`, `TestLongInsertDoesNotSeeItsOwnReadings`.

**Cost.** The first row's literals are converted twice.
