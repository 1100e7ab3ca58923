# A rolled-back keeper could set the clock back

**Found by** the review of 0.5.0, on paper. It was reproduced in the clock's seeded world.

**How it showed.** Keepers A and B went on while C was down. B's machine was rolled back, and A fell silent. After 10 s, B and C answered with a stamp from before.
Without any wait, B could also help to seal its set below what had been read, or go on counting in a set that it had sealed.

**Cause.** `tendRejoining` gave up after 10 s. A rejoining keeper's reports counted as reliable for a seal, and it ignored the seals in the reports that it heard. A node that was no keeper never rejoined, though it might have been rolled back to before it was one.

**Fix.** In a new [life](../lives.md), a keeper answers no reader and no seal until it and the silent keepers are no majority, with no timeout, and it takes over any seal. A node that is no keeper is cleared by a read.
A sealer asks twice, since the first keeper to answer could otherwise forget its seal and rejoin before the second had it. That last race was reasoned, and no test shows it.

**Tests.** `clock`: those of `rejoin_test.go`, and seeds 100 to 199 of `TestReadsNeverGoBack`, whose rollbacks leave no sign on the disk. `node`: `TestARebootedMajorityWaitsAndSaysForWhomUntilItIsVouchedFor`.

**Cost.** A bare majority of rebooted keepers waits for the others, or for `shoal vouch`. One whose processes restarted no longer waits 10 s. A change of keepers takes one more round trip.
