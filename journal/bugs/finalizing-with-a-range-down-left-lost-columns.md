# Finalizing with a range down left lost columns uncovered

**How it showed.** With a range down, `shoal upgrade finalize` printed only that the cluster was at version 6. It had given up its search for lost columns, which nothing repeats. That a new column could then be added over lost values was shown only in a unit test, as it takes a recovery by 0.2.0.

**Found by** a model that tested the fixes to recoveries, roll-ups and backups, and wrote none of them.

**Cause.** It sent a warning, which the command does not print.

**Fix.** It leaves the mark that a stopped recovery leaves, so `ADD COLUMN` is refused until `shoal recover` has searched.

**Tests.** `TestNoColumnIsAddedAfterAnUpgradeThatCouldNotLookForLostOnes`.

**Cost.** That takes a `shoal recover --apply` even if the range has come back by itself.
