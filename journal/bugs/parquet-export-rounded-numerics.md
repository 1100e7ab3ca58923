# A Parquet export rounded numerics

**How it showed.** Two values that differ after the 18th decimal gave the same file, with no error.

**Found by** a model that compared the manual's exceptions with the promises.

**Cause.** Every `numeric` becomes `decimal(38, 18)`, and was rounded to fit.

**Fix.** A value with a digit past the 18th decimal is refused, as one that is too large already was. The schema is fixed before the first row, so no scale can be chosen from the values.

**Test.** `TestParquetRoundsNoNumeric`.

**Cost.** A quotient below 1 has 20 decimals, so its export needs `round` or a cast.
