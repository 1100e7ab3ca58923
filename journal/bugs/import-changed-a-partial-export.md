# An import changed an export of some of a table's columns

**How it showed.** A NaN and JSON's `null` became NULL, texts lost their spaces, and rows of nulls vanished. Readings that were not finite and dates before Christ came back from no export.

**Found by** a model that tested imports and exports of files.

**Cause.** Only a header of exactly the table's columns, in order, counted as an export, and readings had no such rule for their values.

**Fix.** Any header whose names are exact counts, if it has the commas and the line feed that `COPY` writes. A row counts if no cell but a text is padded, and each `timestamptz` has the form that `COPY` writes. That keeps `NaN` a gap in the files of loggers. A row of nulls cannot be told from a blank one, so it needs `--blank-rows` if the table could hold it.

**Test.** `TestAnyColumnsOfAnExportComeBackAsTheyWere`, `TestExportedReadingsThatAreNotFiniteComeBack` and `TestARowOfNullsIsNotLostAsABlankOne`.

**Cost.** A file that is typed just as `COPY` would write it is read as an export.
