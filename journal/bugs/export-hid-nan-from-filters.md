# An export's bounds hid NaN from filters

**How it showed.** Of 100 values with one NaN, DuckDB counted 0 above a million and 100 below, and not 1 and 99.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** The bounds left NaN out, as Parquet's format asks. DuckDB sorts NaN above all numbers, and trusts the bounds all the same.

**Fix.** Floats have no bounds. The library's option for that would bound each page by zero in the index of pages, so that index gets the two infinities.

**Test.** `TestNoBoundsHideAFloatFromAFilter`.

**Cost.** Readers cannot skip row groups by a float. The library takes the option for a whole file, before any NaN is seen.
