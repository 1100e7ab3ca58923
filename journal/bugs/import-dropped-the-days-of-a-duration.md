# A duration in Parquet lost its days

**How it showed.** 26 hours from fastparquet became 2 hours, and minus 90 s became 23:58:30. DuckDB's 24:00 became 00:00.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** fastparquet stores durations as times of day, and those were formatted as a clock that wraps round.

**Fix.** The hours count on, and have a sign.

**Test.** `TestADataFramesRowsKeepTheirIndexDatesAndDurations`.

**Cost.** None.
