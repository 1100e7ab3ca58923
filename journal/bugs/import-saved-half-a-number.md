# An import saved the half of a number with which a file was cut off

**Found by** public reports.

**How it showed.** 1485.5 was saved as 14, with exit 0.

**Cause.** An unfinished last line passed for a row with too few cells.

**Fix.** A last row with no line end that is shorter than every other is malformed as a whole, since a missing cell may be its status. Line protocol that ends in a short time is refused. A cut within the last column cannot be seen.

**Test.** `TestARowInWhichTheFileIsCutOffIsLeftOut`.
