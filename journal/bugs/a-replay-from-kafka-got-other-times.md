# A replay from Kafka got other times

**Found by** a model that tested the fixes (N1046, N1050).

**How it showed.** A new group read 1,000 records with no time that 0.6.0 had saved. They summed to 1,999 in a table that stores late readings, and to 1,100 in a default one.
And with 120 trimmed partitions, 1,248 of 2,400 sound readings were kept as `late`.

**Cause.** Only its time told the cluster that a reading was a repeat, and that time depends on the release's rule and on which records the broker still has.
[The fix before](a-rewind-past-deleted-records-doubled-readings.md) named windows in which nothing may be stored late, and joined them when a post had over 100.

**Fix.** Every release stores `SENSOR.kafka_record` beside such a reading, so the cluster can tell. A post with `X-Shoal-Receipt` first looks for its receipts, in one read like that which settles repeats, and a line whose receipt is found takes that time.
The usual rules do the rest. A member asks only for records that were there at its first fetch. The windows and `X-Shoal-Not-Late` are gone, and a compacted burst is covered too.

| Option | Verdict |
| --- | --- |
| End a parcel before its 101st window | It mends N1050 alone |
| Work out 0.6.0's time too, and look there | That depended on where each member had started, and is code for an old program |
| Drop a line whose receipt is stored | It needs a new outcome, and would not fill in a value that is missing beside its receipt |
| Look 100 ms to either side | Tried. `TestATopicThatIsMadeAgainIsReadFromItsStart` lost two readings, whose offsets the old topic had had 2 ms before |
| Move a line only if its value is the stored one | A corrected reading would be doubled by its old value |
| **Look from 999 µs before to 100 ms after** | Chosen. A reader that knew more gave a later time, but for the offset's three digits |

**Cost.** A post of a backlog with such readings takes one more read. `BenchmarkConsumer/untimed` with 100,000 readings, on a shared machine, in thousands of readings a second, in three alternate runs with the read and without: 55 to 99 against 78 to 97 with one in a record, 78 to 131 against 99 to 131 with ten, and 78 to 79 against 98 to 132 with a hundred. Live records and records with times pay nothing. The read is a new task, so before finalizing a replay is as in 0.6.0.

**Left.** One receipt cannot tell apart a record's readings of one sensor that are under 200 ms apart, as SenML's relative times can be, and a post in pieces could take one for another. So a post with such a record looks for none.
A rejected line's receipt is rejected with it. On three nodes, 0.6.0 saved 40,000 records with bursts and statuses, the nodes were killed and split, and a new group read them again: all 71,308 values and 7,159 texts stayed single, but 58,670 statuses became 58,738, or 75,050 in a table that stores late readings.
Going by the stored status instead would take a burst's next `Bad` line for a repeat in any backlog. `TestABadStatusThatAnEarlierReleaseGaveAnotherTimeIsARepeat` is expected to fail.

**Tests.** `TestARecordThatAnEarlierReleaseGaveAnotherTimeIsARepeat`, `TestARewindInACompactedBurstDoublesNoReading`, `TestLateReadingsAreStoredBesideRecordsThatAreGone`, `TestOneRecordsCloseReadingsAreNotTakenForEachOther`, `TestALineTakesTheTimeOfItsStoredReceipt`.
