# Kafka's times went by a sensor's spelling, and a member waited past a partition's end

**Found by** a model that tested the fixes of 0.7.0 (N1044, N1045, N1046). All three came with [the new rule of times](a-burst-from-kafka-was-set-aside.md).

| It showed | Cause | Fix |
| --- | --- | --- |
| A burst with no times was stored out of order if one sensor's records differed in `host`, in the order of their tags, or in being a status alone | A sensor was known by a hash of its line's raw key | `lineproto.SensorHashes` goes by the parts of the stored name |
| After a broker had lost its newest records, the member saved nothing and left its group every 10 s. A restart then skipped what had come meanwhile | It looked back up to a commit that lay past the end | A fetch from before the expected offset bounds the look back, and leaves a note in `shoal.refused_lines` |
| The changelog's "read with a new `--group`" doubled readings that 0.6.0 had saved with no time | They get other times now | That remedy now reads into a new table. The doubling by a rewind across the upgrade is not fixed |

**Options for the first.** A hash of the device alone covers every spelling, but a bulk load with one timestamp would then have one sensor's readings set aside for another's. Decoding each line whole needs the catalog and the token's map, which the member lacks.

**Tests.** `TestABurstKeepsItsOrderHoweverItsSensorIsSpelled` and `TestAPartitionThatEndsBeforeItsCommitIsReadAgain`.

**Cost.** Not timed. Only lines with no time are hashed, and each of their tags once.
