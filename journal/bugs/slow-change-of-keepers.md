# A slow change of keepers looked like a clock without a majority

**Found by** a review of the last release.

**How it showed.** On a crowded machine, with one node faulty at a time, some posts got "the cluster clock has no majority". The logs are gone, so that this was their cause is inferred from the code.

**Cause.** A keeper that has been silent for 4 s is replaced. The others are sealed first, and then answered no reader until the meta range had committed the new set and they had synced it.
If that took over a second, as it can when CPU or disks are short, every reader counted them as missing, though they were all running.

**Fix.** For 5 s from its seal, and from the start of a new set, a keeper that cannot answer says that it is busy. Statements then get `53000`. A change that is stuck for longer still gives `58000`.

**Test.** `clock` `TestASlowChangeOfKeepersIsNoLostMajority`.

**What is left.** A node that sends nothing for over a second cannot be told from one that is down.

**Cost.** One more kind of message, in peer protocol 4.
