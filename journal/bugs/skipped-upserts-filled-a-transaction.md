# Upserts that did nothing filled a transaction

**Found by** a model that tested [the fixes of large statements](each-kind-of-statement-at-its-limit.md) (N1120).

**How it showed.** A transaction repeated `INSERT ... ON CONFLICT (name) DO NOTHING`, which met one row of 200 KB. On a node of 1 GiB, about the 2,500th got `54000`. Release 0.6.0 committed all 4,000, but failed in the same way if the conflict was on the primary key.

**Cause.** The rows that an upsert meets are charged as they are read, and the charge lasted until the commit, though nothing kept them.

**Fix.** An `INSERT` that changes no stored row, and is not kept to be run again, gives that charge back. One that changes some keeps all of it, since the rows of one read may share their memory.

**Test.** `TestLargeRowsThatAnUpsertLeavesAloneDoNotFillItsTransaction`.
