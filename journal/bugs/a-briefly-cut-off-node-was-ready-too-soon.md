# A node that was briefly cut off was ready without the history that it had missed

**Found by** the project's own tests.

**How it showed.** `TestANodeThatWasCutOffIsNotReadyBeforeItHearsOfTheHistoryThatItMissed` failed in 3 of about 70 runs on crowded cores.

**Cause.** A node noted that it was cut off by a count of rounds, but suspects its peers by time, and so at least a round sooner. A cut that ended in between left no mark, and `/ready` asked nobody what it had missed.

**Fix.** The round that finds every other node down also makes the mark.

**Tests.** That test, unchanged.

**Cost.** None that was measured. A cut too short for any suspicion still leaves no mark.
