# An import refused a column of hours

**Found by** a model that tested the fixes for clients.

**How it showed.** `Date,Hr,Load`, with a row for each hour, needed `--time-columns`. Release 0.4.0 loaded it.

**Cause.** The doubt about `HR` and its like went only by the headings.

**Fix.** A column that goes in even steps through rows which otherwise have one time and the same words is a part of the time.

**Tests.** `TestAColumnThatStepsWithinOneTimeIsAPartOfIt`.

**Cost.** A file with uneven steps, or fewer than two, still needs the flag.
