# The last release's backup changed views

**How it showed.** 0.5.0's `shoal backup` of a finalized cluster succeeded. After the restore, a new view's quarters began in December, and a new roll-up counted 201 readings where it had counted 402.
The reverse held for 0.5.0's `shoal restore` of an old backup into a new cluster. Grants were not lost.

**Cause.** Only the manifest says which functions its views mean, and the old commands neither write nor read that.

**Fix.** From cluster version 7, nodes refuse the query with which those commands list the tables, before either has changed anything. The old `shoal import` sends it too, outside a snapshot or a restore, and goes on working.

**Test.** `TestAFinalizedClusterRefusesTheLastReleasesBackupAndRestore`, and the real 0.5.0 by hand.
