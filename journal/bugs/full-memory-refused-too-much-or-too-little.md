# Full memory refused a whole backlog, or only a value's status

**Found by** a model that tested 0.6.0.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| M808 | One new sensor stopped all old readings of a table that stores late ones | A checked command cannot be filtered, so the leader refused all of it | From cluster version 8 the leader logs nothing and lists the readings that do not fit. The round is planned again without them, and they are deferred |
| M802 | A value was saved and its first status refused, which then conflicted for good | The filter took out single sensors. And a refused status was not counted if its line had a rejection | A value waits with a status that does not fit, and the line is deferred |
| M806 | `TRUNCATE rejected_readings` during a post crashed its handler | The table's new id was looked up in the post's older catalog | A rejection carries the table's name |

Letting in the status of a known sensor would keep more lines going, but could double the sensors of a node that is full.
A device whose backlog needs stages is deferred whole if any of it does not fit. Its values and statuses can be in different stages, and there they can still be parted.

**Tests.** `TestANodeWithNoRoomLeavesNewSensorsWithTheirSender` and `TestAPostNamesATableOfRejectedReadingsThatIsNewerThanItsCatalog`.
