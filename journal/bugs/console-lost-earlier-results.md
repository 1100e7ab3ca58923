# With several statements, the SQL box lost earlier results and commits

**How it showed.** A committed `UPDATE` followed by a bad query showed only the error, so running it again added twice. Of two new tokens only the second's secret showed. A review of the last release found it.

**Cause.** Each result replaced the one before, and an error replaced all.

**Fix.** The box shows each statement's outcome in order, and marks the changes that the error rolled back. Every result gets at least 4 KiB, so that a secret is never cut off.

**Test.** `TestSQLBoxShowsAllThatHappened`.

**Cost.** A text's results share the 8 MiB that one had.
