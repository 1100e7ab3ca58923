# An import took an hour for the year, and the end of a span for an offset

**How it showed.** `Apr 13 10:15:30` was saved as 15:30 on 13 April 2010, which came with [the fix of times](import-misread-times.md). Hourly rows of `2024-04-13T08:00-09:00` were saved nine hours late.

**Found by** a tester, a model that wrote none of the code.

**Cause.** A colon could join any date to its clock. Times with a `T`, seconds or no colon were never checked for being spans.

**Fix.** After a short year with separators, a colon needs a whole clock. A year that is likelier a time of day, as in `13 Mar 1030`, is refused.
Times of any shape are spans if their ends move with their starts. `--offsets` overrides that.

**Test.** `TestNoPartOfATimeIsTakenForAnother`, `TestAFlagOverridesEachGuessAboutRowsAndTimes`.

**Cost.** A lone `2024-04-13T08:00-09:00` is still an offset, as ISO 8601 says. `13 Apr 2015` is still a date.
