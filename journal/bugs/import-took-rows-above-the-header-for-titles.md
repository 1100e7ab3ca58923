# An import took rows above the header for titles

**How it showed.** Sorting a short file's lines moved its header down. The rows above it were left out, with exit code 0.

**Found by** the model that fixed imports, while it looked for more of the kind.

**Cause.** Data above the header was noticed only in a file of numeric readings that had more of them below it.

**Fix.** Once the columns are known, a row above the header that could be saved refuses the file.

**Test.** `TestRowsAboveTheHeaderAreNotTakenForTitles`.

**Cost.** A title that fills every column with something readable needs `--header-line`. A file of one column, or a row of a table whose last cell is empty, still cannot be told from a title.
