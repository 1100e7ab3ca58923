# Kafka's records of one millisecond got one time

**How it showed.** Two readings of one sensor had no time of their own, and their records shared a millisecond without being neighbours in a partition. The second was a `conflict`. If the two were equal and spelled the sensor differently, nothing showed it.

**Found by** a model that tested `shoal kafka`.

**Cause.** Only a partition's last timestamp was counted, every partition began at a millisecond's first microsecond, and a receipt was named after its line.

**Fix.** A commit holds the last 250 runs of used microseconds, each partition has a shift of its own, and each reading has a receipt that is named after its sensor. [The journal](../kafka.md#saving-the-second-reading) has the options.

**Test.** `TestRecordsOfOneMillisecondAreEachSavedOnceAndInOrder` and `TestEqualRecordsThatGetOneTimeAreEachAccountedForOnce`.

**Cost.** Records of ten readings with no time are saved at 130,000 readings a second on two cores, in place of 300,000. Others cost the same.
