# During an upgrade, the list of segments left out a range

**How it showed.** With a leader of 0.4.0 paused, `shoal.segments` on an upgraded node lacked its range, and gave no error.

**Found by** a model that tested the fixes to sealed history.

**Cause.** Nodes of 0.4.0 do not say which ranges they answer for, so a survey afterwards did. It credited a new leader with an answer that it had given as a follower.

**Fix.** A node answers for a range only if surveys before and after both find it leading, with the range unchanged.

**Test.** `TestAnOlderNodeAnswersOnlyForRangesThatItLedThroughout`.

**What failed.** Nothing else was tried.

**Cost.** A second survey, while any node runs 0.4.0.
