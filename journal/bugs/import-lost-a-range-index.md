# An import lost a data frame's ids

**How it showed.** Rows with the ids 100 and 101 got the serial values 1 and 2, with no note.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** pandas keeps an index that is a range only in the file's metadata.

**Fix.** A named range becomes the first column, as in the frame's CSV, if it has a number for each row.

**Test.** `TestADataFramesRowsKeepTheirIndexDatesAndDurations`.

**Cost.** In a wide file, such an index can now be a sensor, as it is in CSV.
