# A reading beside a DELETE is wrongly late

**Found by** a model that tested [a DELETE beside resent readings](a-delete-split-a-write-that-resent-a-reading.md), in random races. Release 0.4.0 has it too.

**How it shows.** A table stores late readings. One is sent for a gap, while a `DELETE` removes its neighbours and all newer ones. Either order stores it, but it is rejected as `late`, with `23000`.
On three real nodes that happened in 461 of 1,679 close races, and in 113 of 1,994 with 0.4.0, which gave `40003` more often. It never happened in 1,735 runs without the race.

**Cause.** The write's check reads the sensor's newest reading as of its stamp, but the deleted stretches as they are now, since those have no stamps. A request that saves nothing for that device sends no command that could notice.

**Fix.** The check leaves out the stretches that only a later `DELETE` can have made, as an export does. Where a flattening or a restore hides which those are, it leaves out the times after which that `DELETE` has left no reading.
The write then fares as if the `DELETE` had come just after its check. On three real nodes, 245 of 4,067 races were rejected before, and none of 13,864 in three runs after. About half get `40003`, before and after, and are sent again.

| Option | Why not |
| --- | --- |
| Ignore all stretches under later tombstones | They may cover an earlier deletion, whose readings would come back |
| Send the claim that something newer is left, or check again at a later stamp | The next round would take the reading for one that the `DELETE` removed, and never store it |

**Tests.** `TestALoneReadingIsNotLateForThoseThatWereDeletedDuringItsWrite` and `TestALaterDeleteOfAllNewerReadingsBarsNothingInAViewOfARestoredSensor`.

**Cost.** A few more reads in a check that a `DELETE` has overtaken. No format changed.
