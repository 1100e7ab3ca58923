# An import took a `timestamp` of loading over the `date`

**Found by** a lead of a review.

**How it showed.** A file headed `date,v,timestamp` was saved at the times of its last column, even on other days.

**Cause.** Only the heading `ts` was checked against the dates.

**Fix.** Any time is, and daily rows need a flag if their date stands first.

**Test.** `TestATimeOfLoadingUnderAnyHeadingDoesNotReplaceTheDate`.
