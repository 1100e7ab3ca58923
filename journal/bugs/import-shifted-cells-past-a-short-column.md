# A short column in Parquet shifted the others

**How it showed.** With one flipped bit in a page's count of values, one sensor got its neighbour's readings, and the exit code was 0.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** The library returns rows without the column that has ended, and their cells were written one after another.

**Fix.** A row that lacks a column refuses the file. Flipping every bit showed another case: with a wrong length of levels in a page's header, the library fills the page with zeros and reports nothing. That has [its own fix](import-passed-a-damaged-page-header.md).

**Test.** `TestADamagedDictionaryOrAShortColumnIsRefused`.

**Cost.** None.
