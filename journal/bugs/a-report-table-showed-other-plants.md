# A saved report showed other plants to a limited user

**How it showed.** A user of one plant read `CREATE TABLE report AS SELECT plant AS site, ...`.

**Found by** the review of 0.5.0.

**Cause.** A small table was closed only if a column had the name `plant`.

**Fix.** Every small table is closed to such a user until `GRANT SELECT`. See [the decision](../safe-defaults.md).

**Test.** `TestScripts/shoal/grants.txt`, `TestAnUpgradeTurnsTheAccessToSmallTablesIntoGrants`, `TestARestoreBringsBackNoRevokedGrantAndNoneOfAMissingUser`.
