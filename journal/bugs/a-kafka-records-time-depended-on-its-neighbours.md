# A Kafka record's time depended on its neighbours

**Found by** a model that tested 0.6.0 (K801 to K803, O809).

**How it showed.** Readings with no time changed places, were doubled after an operator set the group back, or were one if a record had equal ones. A timestamp in nanoseconds gave a random year.

**Cause.** A record got the first free microsecond of its millisecond, and the count was in the commit's metadata. That forgets after 250 milliseconds, and a tool's commit has none. The client overflows on a timestamp in a finer unit.

**Fix.** The runs, the shifts and the metadata are deleted. A reading gets its record's timestamp, and its receipt makes a second record of that sensor and millisecond a `conflict`. Equal elements of an array are set aside as unequal ones were, and a message that repeats a line with no time is kept whole. A timestamp that is no whole millisecond, or is before 2001, is none, and its readings with no time are in doubt. Refusing those was tried first: a topic of such records then looked like a wrong flag, and was never committed.

| Option | Against it |
| --- | --- |
| Refuse all readings with no time | It stops every producer that sends one record a second, and has no fault |
| The offset modulo 1,000 as the microsecond | It swaps two records at each thousandth offset, which only state can notice |
| Count for each sensor | A rewind into a millisecond can still double a reading |
| The range picks the microsecond | Exact, but it needs a new command and a stored offset for each sensor and partition |

**Cost.** A burst of one sensor's records within a millisecond is kept as conflicts, where 0.6.0 saved it. [An earlier trial](../kafka.md#saving-the-second-reading) with such bursts left 7% of its records so, under a rule that already counted neighbours.

**Tests.** `TestARecordsTimeDependsOnNoOtherRecord`, `TestEqualElementsWithNoTimeAreNotOneReading` and `TestATimestampInAnotherUnitIsNone`.
