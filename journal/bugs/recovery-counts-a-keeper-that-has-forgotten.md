# A recovery left the clock down when a surviving keeper had a restored folder

**Found by** a review of the last release.

**How it showed.** With one node gone, one restored from a copy and one intact, `shoal recover` revived the ranges and then failed with "the cluster clock has no majority", each time.

**Cause.** The plan counted every keeper that was not lost. One that has forgotten needs a majority of reliable keepers, and so never returns.

**Fix.** The survey asks each keeper whether it answers, and the clock restarts unless most do. The restart first seals the keepers that are left, so that one which was only starting cannot go on beside the new set.

**Test.** `recovery`: `TestTheClockRestartsWhenASurvivingKeeperHasForgotten`.

**Cost.** Up to 1.5 s for the seal.
