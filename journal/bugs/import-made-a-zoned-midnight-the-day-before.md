# A midnight in Parquet became the day before

**How it showed.** Midnight on 13 March in Berlin went into a `date` column as 12 March, even with `--time-zone Europe/Berlin`. The same frame's CSV was right.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** Instants were written in UTC, and a `date`, `timestamp` or `time` takes what is written.

**Fix.** They are first put on the clocks of the column's zone, or of `--time-zone` if it has none.

**Test.** `TestADataFramesRowsKeepTheirIndexDatesAndDurations`.

**Cost.** Such `timestamp` columns get local times where they got UTC.
