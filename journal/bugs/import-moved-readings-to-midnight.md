# A date beside the time moved readings to midnight

**How it showed.** A file had `ts` and a `date` that was derived from it. Its readings were saved at 00:00, with a note that `ts` was left out. With one reading a day, the exit code was 0. `year`, `month`, `day` and `hour` beside `recorded_at` did the like.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** The heading `date` outranked `ts`, which also names sensors, and any other column of times counted as harmless.

**Fix.** A column with exactly the table's name for the time wins if it has times of day. Any other that has times on the days of a time with no minutes refuses the file.

**Test.** `TestNoTimeIsLeftOutForACoarserOrAnotherOne`.

**Cost.** A daily file with a column such as `time_of_peak` needs `--time-columns date`.
