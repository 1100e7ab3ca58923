# An import passed a damaged dictionary

**How it showed.** One flipped bit in an export moved readings from `temp1` to `temp3`, although the page had a checksum.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** The library's reader of rows loads dictionaries on a path that tests no checksum.

**Fix.** The first page of each column is read in sequence beforehand, which tests it.

**Test.** `TestADamagedDictionaryOrAShortColumnIsRefused`.

**Cost.** Each dictionary and first page is decoded twice.
