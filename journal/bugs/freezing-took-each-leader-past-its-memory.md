# Freezing took each leader past its memory, or never ended

**Found by** a model that tested old data in 0.6.0 (H803, H806, H804).

**How it showed.** A device with 4,000 sensors, or 20 long texts that often change, took each leader of the meta range in turn to three times its memory. One contact that chattered for days stopped its table's freeing for good, and `shoal status` said nothing.

**Causes.** A device's states were never parted, a summary's periods all became readings at once, and nothing paid for either. Only errors of class 22 made a step go bucket by bucket.

**Fix.** One function halves a piece, by devices, sensors and then buckets, whenever it is too large for the budget or a replica's page, or its readings raise an error. Periods are stored 50,000 at a time, before the part's other states, so a mending that is cut short never leaves a new count beside old states. A mending looks up only the stored states that it is about to replace.
A lone part is marked as failed only for an error that every node would give. One that merely does not fit this node waits, since a larger node could freeze it.
Any background job that has failed for a minute is now gossiped, from cluster version 8, and shows as its node's `problem`. A column of its own would have broken `shoal status` against nodes of 0.6.0.

**An option that lost.** Cutting an oversized bucket into parts would keep it whole. But a mending takes each part's start for the end of a step, and would count other sensors twice.

**Measured.** On nodes of 512 MiB, the first case peaks at 373 MiB and the second at 442, where both passed 1,536.

**Tests.** `TestFreezingAndMendingHoldFewStatesAtOnce`, `TestAStepThatIsTooLargeForOneSensorGoesBucketByBucket`, `TestFreezingFitsItselfIntoASmallBudget`, `TestAReadingThatIsNotSupportedFailsOnlyItsOwnBucket`, `TestAJobThatKeepsFailingIsNamedUntilItPasses`.
