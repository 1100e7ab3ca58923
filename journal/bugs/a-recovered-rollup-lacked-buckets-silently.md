# A recovered roll-up lacked buckets, and did not say so

**How it showed.** A survivor was down during a freezing, and its node had freed those readings by the time of `shoal recover`. The roll-up then answered without them. Buckets that were frozen before an upgrade was finalized could be half counted, or counted twice.
A mending that was given up after an hour also left its buckets short, with only an event.

**Found by** a model that tested the fixes to restores and roll-ups, and wrote none of them. The last case was found by reading, during this fix.

**Cause.** Nothing recorded which parts a replica had. A part does not say where it ends, and an absent one leaves no trace.

**Fix.** Each node already worked out how far all its replicas have the parts, before it freed anything. It now keeps that in the file `frozen`, and a recovery copies it into the mending.
That time is the end of a step, whichever version took it, so the mending need not guess. Buckets between it and the freed time become a gap in the catalog. Their queries and backups are refused until `shoal recover` is run again.
The receiving node checks that, since a replica runs no scan for a device that it has forgotten.

Below cluster version 6 there is neither file nor gap. A bucket that the mending enters at an unknown place gets a failed part beside its others, which release 0.4.0 refuses too.
With over three nodes, freeing then waits without limit for a replica that is down (`TestFreeingWaitsForOneOfOverThreeNodesUntilAnUpgradeIsFinalized`), which can fill the disks until it is back or replaced, or the upgrade is finalized.

**Not chosen,** all by reasoning.

| Option | Why not |
| --- | --- |
| Tell from the stored parts | The last step may be half stored, and may have 2,048 buckets. Every recovery would refuse those |
| Compare the survivor's closed stamp with those of the steps | The catalog would need a list of steps with no bound |
| A freed time for each range, which would save the readings | It would have to reach every seal, merge and read, and the commands that carry it |

**Tests.** `TestBucketsThatASurvivorCannotFreezeAgainAreRefusedUntilTheirLossIsAccepted`, `TestASurvivorThatHasMissedNothingThatItFreedRefusesNoBucket`, `TestAMendingOfStepsFromBeforeAnUpgradeCountsEachReadingOnce`,
`TestAMendingNamesTheBucketsThatItCannotVouchFor` and `TestABucketThatMayBeMiscountedIsRefusedBeforeAnUpgradeIsFinalized`.

**Cost.** A small synced file on each node after each step. A survivor with no such file, as one that was down while the upgrade was finalized, has all its frozen buckets refused. So does a query that bounds its buckets only through a function.

**What remains.** A recovery before the upgrade is finalized still counts too few while it mends. It can lack whole buckets for good if a node of 0.4.0 has freed their readings, or the survivor was up but behind. `TestBucketsThatAreLostBeforeAnUpgradeIsFinalizedAreRefused` is expected to fail. A failed part cannot stand for those, as nobody knows their sensors.
