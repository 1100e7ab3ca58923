# A burst from Kafka was set aside

**Found by** a model that reviewed [the fix before](a-kafka-records-time-depended-on-its-neighbours.md).

**How it showed.** Of 5,000 records with no time that five devices sent in a loop, 2,048 were kept as `doubtful time`. A member that resumed just where the offset's digits start again swapped two readings.

**Cause.** A record's time came from its timestamp and offset alone, and no such formula can keep a burst in order.

**Fix.** The formula stays. A reading that it would put at or before its sensor's last one is moved on to the microsecond after that, if the two are within 10,000 offsets.
The partition itself is the memory: a commit names its *root*, the first offset that later times can depend on, and a member that resumes decodes the records from there without saving them.
Times only rise with what a reader knows, so a reader that starts at the root finds exactly what the first one did. Lanes only list the sensors, and the reader places the records in order, so the number of cores does not matter.

| Option | Verdict |
| --- | --- |
| The range picks the time, and keeps offsets | Exact even when records are deleted, but the offsets must go through splits, backups and expiry. Not built |
| Move all of a partition's records after the digits start again | No decoding in the look back, but it moves readings of every busy topic, and a device's history would move another's by seconds |
| Keep each move as a claim in the cluster | Claims never expire, and a busy topic would fill them in hours |
| Look back by moving the group's own position | A commit past the log's end would then skip records in silence, and topics with times would pay too |
| **Look back with a second client, once a record needs it** | Chosen |

**Cost.** A member reads about 10,000 records again for each partition that has readings with no time, or 100,000 after a commit that names no root. A status with no value and no time now has a receipt too.
`BenchmarkConsumer/untimed` on three crowded cores, in thousands of readings a second, in three alternate runs: with one in a record 35 to 37 before and 29 to 49 after, and with ten 45 to 87 before and 70 to 98 after.

**Left.** If the broker has deleted or compacted the record that moved a reading on, a rewind gives that reading the formula's time. It is then rejected, or doubled in a table that stores late readings, as a rewind into any millisecond could in 0.6.0.
So can a rewind by hand into the midst of over 100,000 offsets in which one sensor had more than a reading for each microsecond. The bytes that decided the time are gone from the broker, so only the cluster could tell, as in the first option.
[A later fix](a-rewind-past-deleted-records-doubled-readings.md) covers the records that a retention deletes.

**Tests.** `TestABurstWithNoTimesIsStoredWhole`, `TestABurstIsAccountedForOnceWhereverReadingResumes`, `TestAMemberThatLooksBackToTheRootFindsTheSameTimes` and `TestAReadingIsSetAsideIfALaterOneOfItsMillisecondIsOutOfReach`.
The fault tests' ledger now demands every record, at its exact microsecond.
