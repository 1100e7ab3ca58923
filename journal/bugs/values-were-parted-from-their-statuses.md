# Values were parted from their statuses

**Found by** models that reviewed [the earlier fixes](a-value-stood-beside-another-lines-status.md).

The rule is that a posted value is saved only beside its own status, and only if that is known to be sound.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `quality=Ungültig` was saved as good | All that no rule knew was good | From cluster version 8 a status is understood, listed in the table's `good_statuses`, or in doubt. The status is saved and the value rejected, as for a bad line, so sending the line again after the listing saves it |
| A value that was older than a `Bad` line was saved, and its status was late | Each was late by its own sensor | The read that guards a status also asks whether it is late, and the value then is too |
| Of two posts that overlapped, one's `Bad` stood beside the other's value | A range held a value that was behind the statuses, but no status that was behind the values. The second try of a held device was not guarded at all | A Heeding Write holds both ways, a second try heeds too, and a backfill asks again for each device that was held |
| A `reorder_window` merged such posts into one command | A range takes one command's values and statuses to belong together | Writes that differ about a time's status go in commands of their own |
| Of three lines for one time, the third stood beside the first's `Bad` | The second, which was itself withheld, was taken for the time's value | Only a value before the first status counts |
| A long post to a full node saved values without their statuses | A leader judged each staged chunk alone | It refuses a chunk that has a status with no room, and the writer defers that device |

The last but one and the one before it were found by random posts to a real node: four for each of 120 devices, of up to three lines in five seconds, one after another and all at once, under each table option.
Of 150 plain pairs of overlapping posts, 50 to 53 had parted a value from its status before, and none does now.

| Option for an unknown status | Verdict |
| --- | --- |
| In doubt only if it differs from the sensor's earlier ones, as in an import | It spares a sender with one word. But it costs a read in each post, and a sensor that starts broken has its bad word taken for the good one |
| In doubt, with no way to declare it | A sender that cannot be changed would be lost for good |
| **In doubt until the table lists it** | Chosen. It needs no state and no read |

One newest time for a sensor and its statuses would end every read and hold in `withhold.go`. It was not built: a value that is sent again beside its own status, after a `DELETE` or a listing, would be late, and imports and restores send the two apart.

**Cost.** Readings with a status such as `1`, `valid` or a product's grade are set aside from finalizing until the table lists it. Siemens' `qc` is now kept with a label, as in `3 (Good)`.
At full memory, a device with over 4 MiB in one post waits as a whole for a new sensor of statuses.

No cost in time showed above the noise of a shared machine. These are the medians of 100 posts to one node, in ms, in three alternate runs. Windows were not timed.

| Post | 20 readings before | after | 2,000 before | after |
| --- | --- | --- | --- | --- |
| No statuses | 2.7 to 5.6 | 2.7 to 6.9 | 4.4 to 9.4 | 3.1 to 7.2 |
| Tagged `Good` | 3.1 to 5.6 | 2.7 to 4.0 | 4.9 to 10.0 | 4.0 to 7.5 |
| The same, with one `Bad` line | 14 to 20 | 14 to 20 | 20 to 24 | 14 to 27 |

**Left.** In a table that stores late readings, an untagged value and a `Bad` line of the same microsecond can still both be saved if their posts overlap and one is late: 11 and 15 of about 300 values in those random posts.
Having a backfill heed as a live write does cannot work: every value that is older than the newest status would be held in each round, for ever. The command must say up to which time its writer has checked each partner, which is a further list in it and a further read.
That [was built later](late-posts-that-overlapped-parted-statuses.md).

## What the bytes cannot tell

**A bare 0.** `quality=0 n=7` as a device's first line is a sound reading of OPC UA, and a dead one of OPC DA that holds its last value. The post, the table and the stored statuses are the same in both, so any rule treats them alike.
Setting both aside would stop every sender of OPC UA at the upgrade. So the value is saved with its status, from which a query can still tell, and the device's first 192 ends the guess.

**`INSERT` and `COPY`.** A `COPY` of a table's statuses and then of its values is the documented way to copy it, and is what a restore does. The table may have any status beside a value, even `Bad`, once `shoal.backfill` has saved rejected readings.
The second statement and the stored rows are then the same as for a value that has nothing to do with that status. Rejecting both would make a faithful copy lose readings, so SQL saves both.

**Tests.** `TestAPostedValueWithAStatusThatNoRuleKnowsIsSetAside`, `TestAValueThatIsOlderThanABadLineIsNotSavedWithoutItsStatus`, `TestPostsThatOverlapPartNoValueFromItsStatus`, `TestAStatusThatIsNotNewerThanItsValuesIsHeld`, `TestOnlyTheReadingsThatDifferAboutAStatusAreLeftOut`, `TestALongPostToAFullNodeSavesNoValueWithoutItsStatus`.
