# A node that had been away was ready without its history

**How it showed.** A voter was paused or cut off while history was sealed. `/ready` gave 200 as soon as it was back, and its disk lacked those files.

**Found by** a model that tested the fixes to sealed history.

**Cause.** Only a start made a node ask the others how far its ranges had got. Afterwards it went by its own replicas, which had yet to hear of the files.

**Fix.** A node asks again after a pause, and once gossip has found it cut off. It waits until the entries are applied, and not only received, since only then does it know their files.

**Test.** `TestANodeThatWasCutOffIsNotReadyBeforeItHearsOfTheHistoryThatItMissed`.

**What failed.** Nothing else was tried.

**Cost.** One survey at the first `/ready` after each of those.
