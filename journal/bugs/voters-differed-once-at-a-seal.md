# The voters of a range differed once at a seal

**Found by** a model that tested the erasing of deleted data. It is still open.

**How it showed.** In 22 minutes of deletions, kills, pauses, splits and merges, one leader logged that the voters had different readings: 73 against 75. Every answer of that run was right. Three more minutes on each of this release and 0.4.0 did not show it.

**Cause.** Not known, and a real difference has not been ruled out. One guess is that `unsealed.readColumn` reads how far a sensor is sealed now, which another seal can raise under a deposed leader.

**Test.** None, since it has not been repeated.
