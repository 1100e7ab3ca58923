# An import shifted instants that were written for Spark

**How it showed.** pandas with `flavor='spark'` wrote times of Berlin. The import asked for a zone, and with Berlin's saved them an hour early.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** INT96 names no zone, but the schema for Arrow says that these are instants in UTC. It was not read.

**Fix.** With a zone in that schema, an INT96 is an instant.

**Test.** `TestADataFramesReadingsAreReadAsItMeansThemOrRefused`.

**Cost.** None.
