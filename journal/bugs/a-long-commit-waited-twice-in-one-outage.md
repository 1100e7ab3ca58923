# A long commit waited twice in one outage

**Found by** a model whose trial build changed the clock's timing, which made `TestALongCommitAcrossRangesIsRefusedInTimeAtEachStep` fail. On the unchanged code, 7 of the seeds from 2 to 70 failed it, and CI's seed did not. It was shown only in the simulation.

**How it showed.** A commit across ranges, of large rows or after a long scan, got `40003` after 3.2 s, where the promise is 2. One of its ranges and the clock had lost their majorities while its parts were being confirmed.

**Cause.** The commit waited 1.5 s for the range, and the Judge then committed it. Its wait to become visible began afresh, and a node knows of the clock's silence only once it has asked.

**Fix.** A long commit that has needed the Judge waits for its stamp within the time that it already shared between the range and the Judge.

**Test.** `sim` `TestALongCommitThatTheJudgeSavesDoesNotWaitAfreshForTheClock`. Its first form, with one seed, failed on 4 of 5 seeds without the fix. The seven seeds pass now.

**Cost.** Such a commit gives a slow clock 0.2 to 0.35 s before it ends with `40003`. It then leaves its intents to their readers, as any commit in doubt does.

**Wrong guess.** The fix first changed nothing, because the simulation's wait for the clock ignored the earlier limit of an outer context, as a real one does not. With that mended, 150 seeds have the same fingerprint as before.
