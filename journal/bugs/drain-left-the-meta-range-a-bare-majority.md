# A drain could leave the meta range a bare majority

**Found by** reading the code, and shown in the placement policy alone.

**How it showed.** With five machines, a drain makes three the meta range's wanted voters. Its draining voter was dropped at once, even while another was silent. That left three working voters of four, none of which could be spared.

**Cause.** Any leaving voter was dropped from a range with too many, in the order of the members, whether it answered or not.

**Fix.** Leaving voters that are silent go first. From an odd number, one that answers is dropped only while gossip has all the others up. It may still be replaced by a move.

**Test.** `TestDroppingAVoterTooManyNeverLeavesABareMajority`.

**Cost.** Such a drain waits until the silent node is back or dead. Gossip takes about 2 s to miss a node; until then only the leader's check that a majority is caught up applies.
