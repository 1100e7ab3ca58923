# An import kept a joined file's byte-order mark

**Found by** a model that tested the fixes for clients.

**How it showed.** Files that each began with a mark were joined. The first row of each later one went to a sensor whose name had an invisible U+FEFF, with exit 0. Release 0.4.0 read them rightly.

**Cause.** [An earlier fix](import-dropped-an-exported-byte-order-mark.md) kept the mark in any row that `COPY` could have written.

**Fix.** That guess is gone. In CSV, `COPY` quotes a text that starts with the mark, so the two cases differ.

**Tests.** `TestRowsAreSavedAsMeantOrNotAtAll` and `TestCSVQuotesATextThatStartsLikeAFile`.

**Cost.** PostgreSQL and release 0.4.0 write no such quotes, so their exports still lose the mark in a first column.
