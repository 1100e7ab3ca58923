# Freezing used up the reserve of full disks

**How it showed.** On three full disks of 400 MiB, with a roll-up by the minute, a shorter retention and `shoal.free_expired` stopped every node within 25 s.

**Found by** a model that tested the operator's tools.

**Cause.** Frozen parts pass the check for full disks, and nothing bounded them, while their readings go only minutes later.

**Fix.** A full node gossips what it can lend: its free space and the upper half of its reserve. That goes as a negative room, which earlier releases read as none. The freezer stores no more in three minutes than that allows, and sizes its steps to match. A range's leader refuses parts once a majority has nothing to lend, whoever sends them. A node whose disk is nearly full no longer waits for its turn to free, which had made a round take five minutes.

A first attempt went by the room for replicas. It froze 14 days where about two were meant, and left 1% free, so that figure is not used for a full disk.

**Tests.** `TestFullDisksFreezeNoMoreThanTheyCanBearUntilThatIsFreed`, `TestANodeWhoseDiskIsNearlyFullFreesWithoutWaitingForItsTurn`, `TestFreezingWaitsWhileFullDisksHaveNothingToLend` and `TestAFullDiskLendsItsFreeSpaceAndHalfOfItsReserve`.

**Cost.** A backlog on tight disks takes several rounds, and a later one may fill them again for a while. Writes resumed after 20, 20 and 60 s where merges had left files to delete, and after 307 s in one run with none. A roll-up that is larger than its readings frees nothing, so writes then stay refused, while reads and `TRUNCATE` go on.
