# A step back of the clocks ended a snapshot in use

**Found by** a model that tested the core.

**How it showed.** A transaction that read every second got `72000` after 32 s.

**Cause.** A snapshot's age, the time to renew its hold, and how long deletions wait for it all went by wall time.

**Fix.** The first two go by the node's timer as well. Deletions wait for the age that the snapshot has when its hold lapses, which no step changes.

**Tests.** `TestASnapshotIsHeldByItsTrueAgeAfterAStepBack`.

**Cost.** While a snapshot is held, files are freed up to two minutes later.
