# When one node died, repair filled the other nodes' disks

**Found by** a review of the last release.

**How it showed.** Four disks were 89% full, and one node died. Repair used up the other three and their reserves, and the whole cluster stopped.

**Cause.** Repair fell back to any node, and nodes admitted any repair. Drains and moves by hand ignored space too.

**Fix.** Each node gossips its room on disk and in memory. Every placement needs room, and the target checks again against its own newest figures and earlier claims. A learner whose disk fills is given up. A drain that does not fit is refused.

**Tests.** `policy`: `TestRepairGoesOnlyWhereThereIsRoom`, `TestADrainThatDoesNotFitIsRefused`.

**What was not kept.** The existing share of space, `Fill`, cannot give bytes: on a nearly empty node it is set by memory.

**Cost.** A full cluster stays short of voters until it gets room. A load in gossip is about ten bytes longer.
