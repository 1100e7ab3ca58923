# An import passed a row with too many cells if the last was empty

**How it showed.** `1,234.5,61,` under three headings was saved as 1, 234.5 and 61.

**Found by** a model that tested imports and exports of files.

**Cause.** Cells were counted after the empty ones at the end had been dropped.

**Fix.** A row may have as many written cells as the header, or as the shortest full row of the sample. The most usual length would let bad rows pass where they are the majority.

**Test.** `TestARowWithTooManyCellsIsRefusedEvenIfTheLastIsEmpty`.

**Cost.** A stray delimiter at the end of only some rows refuses the file.
