# An import guessed at Parquet's typed values

**How it showed.** Rows of nulls vanished, `--encoding` garbled names, `--decimal comma` changed a double on its way to a text column, a NaN became NULL, a time of day marked as UTC was read as local, and the 32-bit float 123456792 became 123456790. The exit code was 0.

**Found by** a model that tested imports and exports of files.

**Cause.** The command turned Parquet into CSV and passed it on like any text, so the importer searched it for an encoding, a delimiter, a header, units, gaps and a footer.

**Fix.** The importer opens Parquet itself, and the sheet has the kinds of its columns. The header is the first line, every other is data, and typed numbers have their own reader. A 32-bit float too large to have a fraction is written with all its digits. Parquet from a pipe waits on disk and not in memory.

**Test.** `TestAnyColumnsOfAnExportComeBackAsTheyWere`, a seeded property, and `TestParquetsReadingsPassThroughNoGuessForText`.

**Cost.** A NaN in Parquet is now a reading. Some writers mark local times of day as UTC, and their files need `--override-zone`.
