# An import read a duration as a plain number

**How it showed.** 90 s from polars or pandas became an `interval` of 90,000 s or of 25 million hours. As a time of day 1200 s became 12:00, and as the time 20 minutes fell in 2008.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** Parquet has no such type. Writers store an integer, and its unit in a schema for Arrow in the metadata, which was not read.

**Fix.** That schema is read, with the FlatBuffers library, as only a few of its fields are needed. A duration is written in hours, minutes and seconds.

**Test.** `TestADataFramesRowsKeepTheirIndexDatesAndDurations`.

**Cost.** One more dependency. A duration is refused as a sensor, since the count that was saved depended on its writer's unit.
