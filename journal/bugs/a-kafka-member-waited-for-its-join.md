# A Kafka member waited for its join, and members do not wait for each other

**Found by** models that reviewed the connectors. Both were known issues with no test.

**The stop.** A member that was told to stop while the broker held its join took a minute. The client ends a join only with its own context, and `Close` waits for that.
That context now ends with the 10 s that a stop has for saving. `TestAMemberStopsWhileTheBrokerHoldsItsJoin` shows it.

**Several members** are still open. After partitions were added, a device's older records can be one member's and its newer ones another's. The older are then kept as `late`. No option was built:

| Option | Why not |
| --- | --- |
| Each member waits for the others' commits, by timestamp | They must keep within a device's interval of each other, so a backlog would take a commit for about each second of it, and one partition with deferred lines would stop the topic |
| Wait only at the first record of the added partitions | Each producer learns of them at its own time, by default up to five minutes later |
| The group's leader gives such a topic to one member until it is past that | It would be exact. But Kafka does not tell when a topic grew, and partitions of any new topic start at different times too, so most first reads would have one member |

`TestSeveralMembersKeepTheOrderOfABacklogWhoseKeysHaveMoved` is expected to fail.

**K845's last part,** `shoal mqtt` behind 4 MiB of deferred lines, is [gone](deferred-lines-stopped-all-mqtt-messages.md): `TestAMessageIsSavedBehindAnyAmountOfDeferredLines` and `TestAMistypedMeasurementStopsNoOtherMessage` pass.
It still waits where the only table is missing, so that no message could be saved, and where the rejected readings would soon expire.
