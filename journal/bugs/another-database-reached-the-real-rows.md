# A script for another database deleted the real rows

**How it showed.** A `DELETE` in the database `staging`, or after `SET search_path = staging`, emptied the real table.

**Found by** the review of 0.5.0.

**Cause.** The login's database, `search_path` and the database in a dotted name were all ignored.

**Fix.** An unknown database gets `3D000`. Queries, definitions, `regclass` and the retention policies look names up by the path. See [the decision](../safe-defaults.md).

**Test.** `TestScripts/postgres/search_path.txt`, `TestScripts/shoal/search_path.txt`, `TestPsqlReachesOnlyTheDatabaseSchemaAndTablesThatItIsMeantFor`.
