# `shoal.segments` left out a range in silence

**How it showed.** With the link to a leader down, the view named no object of the old bucket. The operator emptied that, as the manual says, and lost history.

**Found by** a model that tested the storage of readings.

**Cause.** Answers did not say which keys they were for, and a missing one was dropped.

**Fix.** Each answer names its range, and says whether it leads a majority. The view fails unless those cover all devices. `shoal.weak_segments` adds a row instead, so the status still works. Nodes of 0.4.0 are matched to ranges by a survey.

**Tests.** `TestTheListOfSegmentsLeavesOutNoRangeInSilence`.

**What failed.** Nothing else was tried.

**Cost.** `shoal.segments` fails while any range lacks a leader. There is one new message.
