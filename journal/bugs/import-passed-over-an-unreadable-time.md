# A time that could not be read gave way to the date

**How it showed.** pyarrow wrote a Unix time as `1.710324e+12`. The file had a `date` too, so its readings were saved at midnight, and the exit code was 0.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** A column that looked like no time lost to one that did, whatever its heading.

**Fix.** Beside a time with no minutes, a column that is headed as the whole time refuses the file.

**Test.** `TestNoTimeIsLeftOutForACoarserOrAnotherOne`.

**Cost.** None.
