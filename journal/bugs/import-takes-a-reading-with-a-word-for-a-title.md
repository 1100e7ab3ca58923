# An import takes a reading with a word for a title

**Found by** a model that tested the manual's procedures and earlier fixes.

**How it showed.** The row `2024-07-01 10:00,1,ERR,3` above the header `ts,a,b` was left out, with exit 0.

**Cause.** A word in a column of numbers marks a wider row as a title.

**Fix.** A wider row that starts like the data, with a time and the same delimiter, refuses the file if it has a number, as a narrower one does. So a title such as `2024-07-01,Plant North,3,x` needs `--header-line`.

**Tests.** `TestAWiderReadingWithAWordIsNotTakenForATitle`, which was expected to fail.
