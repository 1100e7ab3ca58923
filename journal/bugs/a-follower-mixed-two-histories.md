# A follower mixed two histories (B809)

**How it showed.** A cluster was put back to an image. Its follower went on with no word, and the newest moment had writes that were taken back, and lacked later ones.

**Found by** a model that tested 0.6.0.

**Cause.** A rollback showed only while the cluster's stamp was below the log's.

**Fix.** Each moment names its follower, which leaves a mark in the cluster before it adds the moment. The cluster takes a mark only if it has that of the moment before. Otherwise the follower takes a new backup. So does one that starts on a log without marks.

**Tests.** `TestAFollowerNeverMixesTheHistoriesOfAClusterThatWasPutBack`, `TestAnUnfinalizedClusterIsFollowedThroughItsUpgrade`.

**Options.** The meta range's term or its voters' lives would miss an image with memory, and would take a new backup after every honest restart of all nodes. A mark in the catalog would change that four times a second. A mark only for each saved file would need the cluster just when it has failed, and so lose the last second.

**Cost.** Four small writes a second. Until the upgrade is finalized, each start of a follower takes a new backup, as does a running one that has lost its connections for over 5 s. Version 7 can store no mark, so there a return to an image under 5 s old can still pass unseen. Test: `TestAClusterWithNoMarksIsInDoubtOnceItReturnsUnseen`.

**A wrong first fix.** Any unmarked log called for a new backup, so before finalizing two followers answered each other's backups for ever. A model that reviewed it found that. Now only a log that was there at the program's start does. Test: `TestAnUnmarkedLogCallsForANewBackupOnlyIfItWasThereAtTheStart`.
