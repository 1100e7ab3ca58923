# With three zones, the loss of one could take a majority

**Found by** a review of the last release.

**How it showed.** A merge moved a voter into a zone that had one. A small zone never got its voters back in a cluster of 19 machines. Zones of 3, 1 and 1 machines got five keepers, three in one zone.

**Cause.** Merges paired voters by machine only. The pool left out the keepers' machines, which were all that the small zone had. Five members were chosen by the count of machines alone.

**Fix.** A merge takes the step that leaves the voters best spread. Placement leaves the pool for a zone that it lacks, and does so with balancing off too. The keepers and the meta range stay at three unless five can be spread.
`shoal.ranges.problem` names a zone that holds a majority.

**Tests.** `policy`: `TestLiningUpForAMergeKeepsEveryZone`, `TestAZoneOutsideThePoolGetsItsVoter`, `TestTheMetaRangeHasFiveVotersOnlyIfNoZoneGetsThree`. `meta`: `TestChooseKeepers`.

**Cost.** Such a cluster survives one lost keeper in place of two.
