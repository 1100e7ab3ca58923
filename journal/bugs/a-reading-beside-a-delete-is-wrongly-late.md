# A reading beside a DELETE is wrongly late

**Found by** a model that tested [a DELETE beside resent readings](a-delete-split-a-write-that-resent-a-reading.md), in random races. Release 0.4.0 has it too. **It is open.**

**How it shows.** A table stores late readings. One is sent for a gap, while a `DELETE` removes its neighbours and all newer ones. Either order stores it, but it is rejected as `late`, with `23000`.
On three real nodes that happened in 461 of 1,679 close races, and in 113 of 1,994 with 0.4.0, which gave `40003` more often. It never happened in 1,735 runs without the race.

**Cause.** The write's check reads the sensor's newest reading as of its stamp, but the deleted stretches as they are now, since those have no stamps. A request that saves nothing for that device sends no command that could notice.

**Fixes considered,** none of them built.

| Option | Why not yet |
| --- | --- |
| Ignore the stretches under later tombstones | They may cover an earlier deletion, whose readings would come back |
| Send the claim that something newer is left, even with no readings | The likeliest. It costs each such rejection a command, and replicas would note it as a write that restarts a `DELETE` |

**Test.** `TestALoneReadingIsNotLateForThoseThatWereDeletedDuringItsWrite` is expected to fail.
