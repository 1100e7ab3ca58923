# An import of texts dropped their statuses

**How it showed.** With `--table text_readings`, an `Uncertain` reading looked sound, and a `Bad` with no value left nothing. The exit code was 0.

**Found by** a model that tested clients, imports and the console.

**Cause.** Statuses were added only for a table of numbers.

**Fix.** The exception is gone.

**Test.** `TestATableOfTextKeepsStatuses`.

**Cost.** None.
