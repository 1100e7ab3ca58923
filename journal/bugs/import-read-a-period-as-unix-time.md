# An import read periods as Unix times

**How it showed.** An index of pandas' periods of a second was saved an hour late, in spite of `--time-zone Europe/Berlin`.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** Periods are stored as counts on the local clock, which look like Unix times.

**Fix.** A column that pandas' metadata calls a period is refused.

**Test.** `TestADataFramesReadingsAreReadAsItMeansThemOrRefused`.

**Cost.** Such frames need `to_timestamp()`.
