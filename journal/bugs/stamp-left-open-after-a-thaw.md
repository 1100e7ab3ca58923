# After an aborted merge, a range never closed a stamp that a reader waited for

**Found by** a review of the last release.

**How it showed.** A read arrived just as a range was frozen for a merge. The merge was aborted, and the read ended in an error although the range was healthy.

**Cause.** The leader notes the highest stamp that it has proposed to close. An entry that is applied to a frozen range does nothing,
so the stamp counted as asked for, and stayed open until a later read wanted a higher one.

**Fix.** The thaw sets that note back to what is closed.

**Test.** `TestAStampThatAFrozenRangeDroppedIsClosedAfterTheThaw`.

**On the way.** No closing entry can be in flight at the thaw, since a frozen leader proposes none. A new leader starts from what is closed.

**Cost.** None.
