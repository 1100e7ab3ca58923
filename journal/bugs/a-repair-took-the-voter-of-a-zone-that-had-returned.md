# A repair took the voter of a zone that had returned

**How it showed.** A zone returned while a range's history was being copied to another, and all nodes were ready. The repair then ended, and left two voters in one zone until the history had been copied back. That zone's loss stopped the range.

**Found by** a model that tested the fixes to sealed history.

**Cause.** A repair ran to its end although its reason had passed. That used to take seconds, and now takes as long as the history does.

**Fix.** A leader gives up a learner that replaces a dead voter, if that voter is back and the move would crowd a zone.

**Test.** `TestARepairDoesNotTakeTheVoterOfAZoneThatHasReturned`.

**What failed.** With one node in the zone, the voter came back within 0.1 s, since that node still had the files. It took a second node there to show.

**Cost.** What was copied is wasted. A leader that is elected only after the return does not know why the move began, and lets it end.
