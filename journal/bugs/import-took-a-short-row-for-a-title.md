# An import took a short row for a title

**How it showed.** In a table of rows, `bolt,1.5,` above the header was left out with no note, and the exit code was 0. So was any row above the header of a file with one column.

**Found by** the model that fixed imports, and confirmed by a model that tested those fixes.

**Cause.** A row above the header counted as data only if it reached the last of several columns.

**Fix.** A row that adjoins the header refuses the file if it would be saved below it, by the columns' types and `NOT NULL`. Above a blank row, where spreadsheets put their titles, the earlier rule holds. The command says when it took rows for titles. Refusing every such title was rejected, since a title and a blank row are how many files start.

**Test.** `TestRowsAboveTheHeaderAreNotTakenForTitles`.

**Cost.** A title such as `Prices,,` directly above the header needs `--header-line` if the table could hold it.
