# A fast clock's deleted readings came back

**Found by** a model that tested the fixes (N1048).

**How it showed.** Readings that lay two minutes ahead were deleted. A copy of their post came a minute later, and 58 of 60 were back.

**Cause.** After about 45 s a sensor with no reading left leaves memory, and only its deleted stretch is known. So that a mended clock could go on, times after the moment of the deletion were let in.

**Fix.** Where only the stretch is known, all of it is barred. Such a sensor now stays in memory until its newest deleted time has passed, or the ten minutes have, so a mended clock goes on as before.

**Not chosen.** Letting in only a post whose newest time is the present. A copy that is held for as long as its clock was fast looks the same.

**Cost.** If a seal takes those readings before their deletion, the mended clock's readings are set aside up to the end of the stretch, which is at most `shoal.max_future` away.

**Tests.** `TestAnUndatedWriteSkipsWhatMayHaveBeenDeletedJustBefore`, `TestTheDeletedTimesOfAFastClockStayKnownForTenMinutes`.
