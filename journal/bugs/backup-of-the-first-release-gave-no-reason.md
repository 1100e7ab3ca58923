# A backup of the first release's cluster failed with no reason

**How it showed.** Against nodes of 0.1.0, `shoal backup` said only that `shoal.corrections` does not exist. Nodes of `8c18952` can be backed up.

**Found by** a review of the fixes.

**Fix.** The message names the release, and says to use its program.

**Test.** `TestABackupOfTheFirstReleasesClusterSaysWhyItFails`.

**Cost.** None.
