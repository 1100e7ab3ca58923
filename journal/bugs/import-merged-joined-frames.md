# An import merged frames that an index told apart

**How it showed.** `pd.concat(frames, keys=[7, 9])` as Parquet put two machines' readings on one device. The CSV was refused.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** `__index_level_0__` always counted as row numbers, and later levels as sensors.

**Fix.** Levels may name things, and number rows only if they never repeat. A lone index may still repeat.

**Test.** `TestADataFramesReadingsAreReadAsItMeansThemOrRefused`.

**Cost.** Such files need `--column device=` or `--ignore`.
