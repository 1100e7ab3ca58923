# An import ignored flags

**How it showed.** For a table of rows, `--time-columns Day,Clock` saved midnight, and `--ignore ID` saved `id`. For readings, `--set quality=Bad` did nothing. Each exited with 0.

**Found by** a model that tested clients, imports and the console.

**Cause.** Each kind of table read only its own flags, and rows compared `--ignore` exactly.

**Fix.** Those flags are refused where they do not apply. `--ignore` matches the headings of rows as it does those of readings.

**Test.** `TestRowsAreSavedAsMeantOrNotAtAll` and `TestAConstantThatReadingsCannotTakeIsRefused`.

**Cost.** A script must leave out such flags.
