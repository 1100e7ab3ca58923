# A refused UPDATE stopped small ones

**Found by** a model that tested [the fix for deletions on full disks](a-delete-on-full-disks-stopped-the-cluster.md). It was never released.

**How it showed.** With a third of a disk free, one `UPDATE` of 300,000 rows got `53100`. So did each of the next 5,000, of one row each.

**Cause.** The large one's first waves had used up the leader's loans, which count for ten seconds. The room had also fallen by what they wrote.

**Fix.** Changes that need up to 256 KiB have an eighth of the room besides, and go on to the common half when that is spent. A margin within the common half would not do, since the room falls while the loans still count.

**Not changed.** A commit that is spread thinly over very many ranges has small commands, and can use up both shares.

**Test.** `TestALargeChangeLeavesRoomForSmallOnes`.
