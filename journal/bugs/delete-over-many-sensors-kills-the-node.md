# A DELETE over many sensors doubled their memory for good, and freed none

**Found by** a review of the last release.

**How it showed.** Deleting a day from 2.5 million sensors killed a node of 1 GiB, and the first count after a restart killed it again. Deleting all readings
of a flood of wrong names, as the docs advise, made no room for new sensors.

**Cause.** Each group kept its decoded tombstones for ever, outside the budget. Only a retention ever forgot a sensor.

**Fix.** Decoded tombstones are a cache that the budget sizes, and a group with too many is read a sensor at a time. Once no snapshot shows a deletion, the leader
proposes a `Reclaim`, of at most 2,048 items, for the sensors that have no reading left. Their tombstones stay on disk, so a backup still sees the deletion and a
repeated write brings nothing back. A `Delete` is as it was, so old logs replay.

**Tests.** `TestDecodedCorrectionsStayWithinTheirShareOfMemory`, `TestASensorWithNoReadingLeftLeavesMemoryAndCanComeBack`,
`TestRandomHistoriesWithSensorsThatAreDeletedWhole`, and the tests in `durability`.

**On the way.** Forgetting a sensor outright is unsound. A replica that has not purged, or pulls from one that has not, would show the old blocks once the sensor
came back. So a returning sensor first takes a dead reading at the end of its tombstone, and goes on as if it had never left.

**Cost.** A new kind of command. A new sensor costs a lookup in a table that has had a correction. Reads are slower where the tombstones exceed the cache.
A freed sensor keeps about 60 bytes of disk, and its device's name stays in memory, until a retention or a `TRUNCATE` takes them.
