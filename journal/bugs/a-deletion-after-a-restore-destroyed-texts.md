# A deletion after a restore destroyed the texts of other readings

**How it showed.** About 40 s after a `DELETE` had covered a restored text sensor's newest reading, 896 of its other 999 readings failed with "stands for no text".
A second case lost the texts of a sensor's late readings in the same way.

**Found by** a model that tested backups, and one that tested freeing.

**Cause.** The leader freed a dictionary if the times from the last use of the one before to its own were all deleted. That holds only if layer 0 took its readings in the order of time.
A restore moves late readings into layer 0, and gave all full dictionaries one last use.

**Fix.** That rule now only picks candidates. A dictionary is freed if the greatest code among the readings that remain, up to its last use, is below its first.
This is in the leader's search, so it needs no new format, and protects clusters that were restored already.

**Not chosen.** Marking restored sensors as flattened needs a new command, and leaves restored clusters as they are. Taking equal last uses for unknown misses late texts, and sensors with two dictionaries.

**Test.** `TestADeletionAfterARestoreFreesNoTextThatIsInUse`.

**Cost.** Freeing a dictionary reads the summaries of its sensor's earlier history once. While that history is out of reach, the sensor's deleted texts stay on disk.
