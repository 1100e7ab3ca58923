# A Kafka record's time depended on its neighbours

**Found by** a model that tested 0.6.0 (K801 to K803, O809).

**How it showed.** Readings with no time changed places, were doubled after an operator set the group back, or were one if a record had equal ones. A timestamp in nanoseconds gave a random year.

**Cause.** A record got the first free microsecond of its millisecond, and the count was in the commit's metadata. That forgets after 250 milliseconds, and a tool's commit has none. The client overflows on a timestamp in a finer unit.

**Fix.** The runs, the shifts and the metadata are deleted. A reading gets its record's millisecond, and its offset modulo 1,000 for the microsecond. A lane remembers each sensor's last time, only to set aside a reading that this would put before an earlier one. Equal elements of an array are set aside as unequal ones were, and a message that repeats a line with no time is kept whole. A timestamp that is no whole millisecond, or is before 2001, is none, and its readings with no time are in doubt. Refusing those was tried first: a topic of such records then looked like a wrong flag, and was never committed.

| Option | Against it |
| --- | --- |
| Refuse all readings with no time | It stops every producer that sends one record a second, and has no fault |
| Just the record's timestamp, with the receipt for a `conflict` | It was built first, and has no state at all. But three parts in three records of one millisecond summed to 1, with only their receipts rejected. K801's control showed that |
| Count for each sensor | A rewind into a millisecond can still double a reading |
| The range picks the microsecond | Exact, but it needs a new command and a stored offset for each sensor and partition |

**Cost.** Once in each thousand offsets, the rest of a sensor's burst within that millisecond is kept as `doubtful time`, where 0.6.0 saved it.
If reading resumes between two such records, the later one is late, and a table that stores late readings has the two swapped. Closing that needs the range to know offsets.

**Tests.** `TestARecordsTimeDependsOnNoOtherRecord` and `TestReadingsOfOneMillisecondKeepTheirOrderOrAreSetAside`, which [a later fix](a-burst-from-kafka-was-set-aside.md) replaced, `TestEqualElementsWithNoTimeAreNotOneReading` and `TestATimestampInAnotherUnitIsNone`.

## The fault tests' bursts

The fix also took the bursts out of three fault tests, which a second reader found. Each now runs both workloads. `kafkatest.Ledger` works out from the offsets which records must be stored and which kept aside, and allows no other outcome, nor a hole at any moment at which it looks.
With 100 records a millisecond from seven devices, a paused node, a killed node and a killed member, about 350 of 56,000 were kept aside, and none was lost, doubled or swapped. `TestABurstIsAccountedForOnceWhereverReadingResumes` forces a replay from just where the digits start again.
`TestEqualRecordsThatGetOneTimeAreEachAccountedForOnce` is back, for two partitions' conflict under a replay.

## Designs for storing a burst whole

Of 5,000 records that five devices sent in a loop, 2,048 were kept as `doubtful time`. 0.6.0 stored them all. [A later fix](a-burst-from-kafka-was-set-aside.md) stores them. Nothing below was built or measured then.

No formula of one record's timestamp and offset can do it. A burst can start at any offset, so the time would have to rise with every offset, and yet stay near the timestamp. The time must therefore depend on earlier records, and what a replay needs of those must be stored with the readings.

| Option | Against it |
| --- | --- |
| A larger modulus | The digits start again more rarely, but a reading is up to that many microseconds off, and each new start disorders as many microseconds of records, with or without a burst |
| Count from the producer's batch | Several batches share a millisecond, and a mirror cuts them anew |
| Ask the broker for the millisecond's first offset | Retention and compaction change the answer, so a replay doubles readings. Timestamps out of order make it far too early |
| Move on only the readings that would be set aside, from the lane's memory | A member that resumes in the burst has no such memory, and gives other times |
| The same, with the memory read back from the receipts | No new format, but the token must read, and a member that has lost its partition can write between the reading and the write |

The best design lets the range choose, since it alone sees a sensor's writes in one order. A new kind of command carries the millisecond and the record's topic, partition and offset. The range keeps the highest offset for each sensor and partition. It passes over a record at or below that, and otherwise stores it at its millisecond, or a microsecond after the sensor's newest reading if that is of the same millisecond or was moved on from it.
That stores a burst of any length in order, and also ends the swap on resuming and the conflict of two partitions. The offsets must go through splits, moves and backups, and be keyed by the topic's id, so that a topic which is made again is not passed over. A rewind would no longer bring back deleted readings. The command waits for a cluster version, and needs the simulation and the harness that cuts the power, so it is no small change.
