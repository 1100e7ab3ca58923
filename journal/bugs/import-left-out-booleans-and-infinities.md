# An import left out booleans and infinities

**How it showed.** A wide file's column of only `t`, only `f` or only `inf` was left out with a note and exit code 0, though the same cells fail among others.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** They passed for a steady text, such as a unit.

**Fix.** A column of `t` and `f` refuses the file. `inf` is malformed whatever stands beside it, and the `Infinity` of an export is saved.

**Test.** `TestAColumnOfBooleansOrInfinitiesIsNotLeftOut`.

**Cost.** A sensor whose only word is `inf` needs `--mixed-sensors` to be text.
