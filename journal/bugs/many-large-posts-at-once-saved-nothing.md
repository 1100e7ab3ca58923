# Many large posts at once saved next to nothing

**Found by** a model that tested 0.6.0 (G802), after a first load had stood still on 489 machines.

**How it showed.** On 45 nodes with ports of 64 Mbit/s, 200 posts of 20,000 readings at once saved 11 in 24 s, where 8 at once saved 726. Hundreds were told that a sound range had no majority.

**Cause.** A round sent the whole command to each member, before any had said that it led or had room. The voters' ports filled, and they suspected each other. Each waiting command was also probed.

**Fix.** [A large command is offered first](../offers.md), which has the options and the figures.

**Test.** `internal/router/offers`, and in the simulation `TestLargeWritesDoNotBuryARangeThatHasNoLeader`, which now allows no command at all, and the five beside it.

**The case** was right three times on `3a6e6c7f`, on six cores of a busy host, with its data in memory. 200 posts at once saved 1,077, 1,038 and 1,412, where 8 saved 412, 948 and 734. Of the 200's posts, 69, 102 and 111 were refused, and none was told of a missing majority. The control was right. Beside the second run, 0.6.0 saved 53 against 1,078.

**Cost.** Two new messages from cluster version 8. The first large command after a pause waits one more round trip. Until an upgrade is finalized, nothing paces large writes at a range that has no leader.
