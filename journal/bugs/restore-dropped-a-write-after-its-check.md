# A restore destroyed a write that came just after its check

**How it showed.** A post was acknowledged between a restore's check that the cluster is empty and its dropping of the tables. It went with its table, and the restore exited with 0.

**Found by** a tester, a model that wrote none of the code.

**Cause.** The checks and the drops were separate statements.

**Fix.** They are one `REPEATABLE READ` transaction, whose commit fails if a table that it read has been written. The restore then stops with nothing changed.

**Test.** `TestARestoreDestroysNoWriteThatFollowsItsCheck`.

**Cost.** All of the new cluster's tables are dropped by one commit.
