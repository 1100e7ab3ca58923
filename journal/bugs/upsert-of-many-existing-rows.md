# An upsert of many existing rows took quadratic time

**Found by** a review of the last release.

**How it showed.** With no other client, `INSERT ... ON CONFLICT DO UPDATE` of 60,000 rows that existed took 39 s, and one of 150,000 did not end.

**Cause.** A lone `INSERT` assumes that its keys are free, and learns otherwise from conflicts. A large commit stopped at its first wave with a
conflict. So each attempt learned of one wave, and laid and aborted the intents of all earlier ones again.

**Fix.** A commit goes on through its waves after a conflict, and reports them all. It stops early only where another's intent is in the way, or
once it has learned as many bytes as a commit may have. Two attempts are then enough.

**Test.** `TestOneAttemptLearnsTheConflictsOfAllItsWaves`.

**What failed on the way.** We first looked the keys up at the snapshot. That takes one query for each line of devices, and does
nothing for a large `UPDATE` whose rows another has just changed, which had the same fault.

**Cost.** A large `INSERT` with a duplicate key in its first wave is refused only after its last.
