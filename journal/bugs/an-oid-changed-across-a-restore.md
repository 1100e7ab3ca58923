# An OID changed across a restore

**How it showed.** After `CREATE TABLE t AS SELECT oid FROM pg_class`, the row of `t` came back 2^32 lower.

**Found by** a model that tested backups.

**Cause.** The OID of an uncommitted table had 33 bits, and the binary form has 32.

**Fix.** Such OIDs start at about 1.6 billion.

**Tests.** `TestTheOIDOfAnUncommittedTableIsRestoredAsItWasSaved`.

**Cost.** None.
