# An upgrade with two histories stopped the cluster, or freed one's tables

**Found by** a model that tested 0.6.0 (K817, K813, K819, K873).

**How it showed.** Choosing the earlier of two histories from 0.5.0 left every snapshot waiting. By reading, the other history's tables could also be freed before the choice.

**Cause.** Release 0.5.0 raised the catalog's version to the time when it began a second history, and the clock went on naming that. A recovery added only 2^20.
Below cluster version 6 it also skipped table ids without recording them, and 0.6.0 had deleted the guard for that.

**Fix.** A recovery raises the version to the time too. Its command is applied once and never logged, so no replica can differ.
Below version 7, a catalog that has leapt frees no table while a member is away or a replica has stopped with its own history. A migration that waits beside two histories names them.

**Tests.** `meta`: `TestTheChosenHistoryPassesTheCatalogVersionOfTheOther`. `recovery`: `TestEitherOfTwoCatalogsCanBeChosen`. `sweep`: `TestNoTableIsFreedWhileAnUpgradedClusterMayHaveAnotherHistory`.
