# An import refused 2.0 for an integer

**Found by** public reports.

**How it showed.** Each row that pandas had written with `2.0` was malformed.

**Cause.** The text went to the integer's parser as it was.

**Fix.** Zeros after the mark are dropped, and an exponent is read below 1e11, from where spreadsheets round. `2.000` needs `--decimal`.

**Test.** `TestAWholeNumberThatIsWrittenAsAFloatFitsAnInteger`.
