# A lost catalog was served, and stopped the cluster

**Found by** a model that tested the core, as two bugs.

**How it showed.** After an unseen rollback, the returning node read and emptied one table under the name of another. If its catalog had the higher version, every node refused queries for good.

**Cause.** Both histories of the meta range used the same revisions, versions and table ids, and nodes and the clock take the highest number for the newest.

**Fix.** Before its first command after a leap, the meta range's leader moves revision and version to the time in microseconds, and skips table and range ids. It does so again whenever it hears of a number that its own history has not reached. So every node, the returning one too, takes the catalog that went on. The command is the one that recoveries use, which 0.4.0 applies alike. A recovery from a diverged replica keeps that replica's catalog.

Two other ways were rejected. A new era at each leap would end exports and shut out the node whose history may yet be chosen. Distrusting a saved view until the meta range confirms it would stop restarted nodes while that range is down.

**Tests.** `TestALostCatalogIsUsedOnlyOnceItIsChosen`.

**Cost.** One empty entry for each term of the meta range. Each restart with a bare majority, and each recovery, sends the whole catalog to all nodes. Such a restart skips 1,024 to 2,047 table and range ids. At first every move skipped them, with which two rival leaders could have used up the table ids in hours. The version then takes eight bytes in the clock's messages.
