# A quick restart of a process counted as a reboot

**Found by** a tester who killed and restarted one node again and again, under load, while another was down. It was never released, though 0.5.0 lost its marks in the same way.

**How it showed.** After 45 of 120 bursts of 3 to 12 kills, the cluster waited for `shoal vouch`. The node had logged that there is no shared memory, or that its log was not as it was left.

**Cause.** The segment was locked through the file that was mapped. Linux can free a killed process's memory after its parent has seen it end, and the lock lasted until then.
The next process ran without the memory, and the one after it found a log that had gone on without notes.

**Wrong guess.** The first suspect was a kill between a sync and its note, twice in a row. That does end a life in the seeded test, but its fix changed nothing on real processes: the count above was taken with it.

**Fix.** The lock is on a second open file, which ends with the process. A log may also be one batch ahead of its note for each run since.

**Tests.** The same loop then gave no wait in 75 bursts. `shm`: `TestAMappingThatOutlastsItsProcessKeepsNobodyOut`. `replica`: `TestALifeOutlastsKillsThatEachComeBeforeANoteButNotARunThatTakesNone`.
