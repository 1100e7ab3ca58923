# An import lost the column that folders name

**How it showed.** Files under `sensor=flow/` and `sensor=temp/` became one sensor called `value`. Those under `quality=Bad/` were saved as good, and rows under `status=open/` got NULL. The exit code was 0.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** Writers leave a partition's column out of the files, and the import did not look at paths.

**Fix.** The import is refused if it needs that column and no flag fills it, or if the folders differ in what may name a device or a sensor. Making columns of the folders was not chosen: `year=2024`, or any folder with such a name above the data, would become a sensor.

**Test.** `TestAColumnThatOnlyFoldersNameIsNotLost`.

**Cost.** Readings from several folders such as `batch=7` need `--ignore batch`. Only the path as it is given is read.
