# An import made a number of a code in Parquet

**How it showed.** The strings `007` and `12E3` were saved as the readings 7 and 12000, with exit code 0.

**Found by** a model that tested imports and exports of files.

**Cause.** A string that reads as a number was always taken for one.

**Fix.** A string of digits with a leading zero or a bare exponent, or in hexadecimal, refuses the file until `--mixed-sensors` says which it is. Saving every string as text was rejected: a long file has one column for all its sensors' values, so one text sensor makes strings of all its numbers.

**Test.** `TestACodeInAStringOfParquetBecomesNoNumber`.

**Cost.** Whole numbers in strings that are padded with zeros need `--mixed-sensors split`.
