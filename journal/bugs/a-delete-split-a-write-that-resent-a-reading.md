# A DELETE split a write that resent a reading

**Found by** a model that tested the fixes to corrections, and wrote none of them.

**How it showed.** A write resent one stored reading and added another, between a `DELETE`'s snapshot and its command. Both were acknowledged, and only the new reading was left.
One order of the two leaves nothing, and the other both readings. A conflicting or late reading did the same as a resent one, in tables that store late readings and in those that reject them.

**Cause.** A reading that is left out changes nothing, so the range could not tell the `DELETE` that a write had relied on what it was about to remove.

**Fix.** A write that leaves readings out, and adds others to that device, notes so for each such sensor. A Checked Delete holds the device, and the statement starts again for it, as after a correction.
A `DELETE` that is held twice has its sensors for half a second, so that a gateway which keeps resending cannot starve it. It needs cluster version 6.

**Beside it.** A write could reject a reading as late for one that had been deleted since its check. It now claims that something newer is left.
And a Checked Delete compares stamps with its snapshot, but was missing from `ReliesOn`. That was found by reading.

**What lost,** all by reasoning.

| Option | Why not |
| --- | --- |
| Start again after any write of the device | Live devices would starve it, and it would take readings that merely arrive while it runs |
| Write repeats again, as overwrites | A tombstone and a layer for each resend |
| Keep the notes in a leader's memory | Replicas must hold the same devices. A check before proposing misses the writes in flight, and one afterwards shows the deletion in two steps |
| One note for a device, with a bit for each sensor | Built first. Two sensors of the first test shared a bit, and the `DELETE` took a reading that it should have left |

**Tests.** `TestADeleteFollowsAWriteThatMetItsReadingsAndAddedOthers`, `TestADeleteLeavesWhatArrivesBesideRepeatsThatDoNotConcernIt`, `TestAReadingIsNotLateForOneThatWasDeletedBeforeItsWrite`,
`TestARevealThatRepeatsInOneStageAndAddsInAnotherHoldsADelete`, `TestADeleteThatIsHeldTwiceHasItsSensorsForATurn`.
On three real nodes, random races of writes and deletions ended as in no order 16 times in 1,617 before, and never in 1,133 after.

**Cost.** A kind of command, and a hidden row for an hour for each such sensor. Applying a write that repeats a sensor's last reading and adds one takes 3.3 µs a sensor instead of 0.3
(`BenchmarkOverlappingWrites`, three runs of each within 5%). Writes that only add, or only repeat, store nothing more.
