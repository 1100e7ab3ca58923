# The voters of a range seemed to differ at a seal

**Found by** a model that tested the erasing of deleted data.

**How it showed.** In 22 minutes of deletions, kills, pauses, splits and merges, one leader logged that the voters had different readings: 73 against 75. Every answer of that run was right.

**Cause.** A digest takes each sensor from its sealed time on, and a view does not hold those times still. A seal that the replica applied meanwhile raised them, so the digest missed the remaining sensors.
Nothing could be lost that way, since the range refuses a Seal whose cut has ended.

A build that recorded every digest ran that load for 15 minutes, with more faults. Of 5,711 digests, five differed from their peers'. In each the cut had ended during the read, and the digest only lacked readings.
The 5,705 whose cut stood agreed, and so did the replicas' sealed times at every seal. Those five were late votes. The logged case, with the smaller count at the leader, was repeated only by the test.

**Fix.** A digest fails unless the cut still stands at its end, and the range has not been retired. The pieces of a split share its columns. In 14 minutes of the same load, all 5,494 digests then agreed.

**Test.** `TestASealThatAnotherOvertakesReportsNoDifference`. The search for real differences led to `TestReplicasOfOneLogStayEqualWhateverTheirSchedules`, and to [another bug](replicas-differed-over-an-expired-device.md). That needs a retention, which this load did not have.

**Cost.** None.
