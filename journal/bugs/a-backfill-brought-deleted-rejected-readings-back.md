# A backfill brought deleted rejected readings back

**Found by** a model that tested the core.

**How it showed.** Ten conflicts that were deleted during `shoal.backfill` were back at its end.

**Cause.** It stored again the rows that it could not move.

**Fix.** It only reports them.

**Tests.** `TestAMoveBringsNoDeletedRejectedReadingBack`.

**Cost.** None.
