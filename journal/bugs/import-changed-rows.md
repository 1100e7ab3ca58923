# An import of rows moved dates, and filled two columns from one

**How it showed.** `2024-04-03T00:00:00+02:00` in a `date` column became 2 April. `--column "high=Tol +" --column "low=Tol -"` filled both from `Tol +`.

**Found by** a review of the last release.

**Cause.** Dates and timestamps were moved to UTC. A heading was the first that matched without its punctuation.

**Fix.** Those types take the time as it is written. An exact heading comes first, then one that differs in case, and then in punctuation.
A name that fits two different columns is refused, also in `--ignore` and `--sensor-columns`.

**Test.** `TestRowsAreSavedAsTheyAreWritten`, and the headings `U+` and `U-` in `TestNoCellIsDroppedWithoutAWord`.

**Cost.** A file with a column of times for each sensor is refused if they differ. It used to get the first column's times for all.
