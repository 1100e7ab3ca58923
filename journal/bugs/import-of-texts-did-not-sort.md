# An import into a table of text neither sorted nor backfilled

**How it showed.** With `--table text_readings`, 1,000 of 6,000 rows that came newest first were rejected as late, and `--backfill` was ignored.

**Found by** a review of the last release.

**Cause.** A table of text was taken for one of rows.

**Fix.** It has the loader of readings, with every value taken as text. Texts for a table with no companion are malformed, and no longer sent to another table of that name.

**Test.** `TestATableOfTextIsSortedAndBackfilled`.

**Cost.** As for numbers, a column that may name another device must be settled by a flag.
