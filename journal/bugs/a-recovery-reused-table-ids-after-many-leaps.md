# A recovery could reuse table ids after many leaps

**Found by** a model that tested the fix that keeps two histories apart, by reading. It was shown in a unit test only.

**How it showed.** The chosen history's next table id lay below ids that the other had used, whose rows a range that did not part may hold.

**Cause.** A recovery skips 65,536 ids from the catalog that it keeps, and about 40 leaps of the other history skip more.

**Fix.** It skips from the highest id that any survivor has heard of.

**Test.** `TestTheChosenHistoryPassesTheTableIDsOfTheOther`.

**Cost.** A field of the command, from cluster version 6.
