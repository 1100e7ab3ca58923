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

**Tests.** `TestARecordsTimeDependsOnNoOtherRecord`, `TestReadingsOfOneMillisecondKeepTheirOrderOrAreSetAside`, `TestEqualElementsWithNoTimeAreNotOneReading` and `TestATimestampInAnotherUnitIsNone`.
