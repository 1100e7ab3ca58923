# A lone DELETE failed beside release 0.4.0

**Found by** a model that tested the fixes to corrections, and wrote none of them. No release had it.

**How it showed.** In a cluster of both releases, 30 of 30 deletions of the readings on either side of a late one got `40003`, though they had done their work.

**Cause.** An old replica reports one stretch for both. The check for missed corrections found the late reading in it.

**Fix.** That check looks only at the times which the statement matched. A first try with `DeadTimes.Without` never ended for a window up to the greatest time.

**Tests.** `TestADeleteMustEmptyOnlyTheTimesThatItMatchedAndLocated`.

**Cost.** None.
