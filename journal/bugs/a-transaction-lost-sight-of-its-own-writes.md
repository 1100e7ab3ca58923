# A transaction lost sight of its own writes

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A `READ COMMITTED` transaction deleted a row. Another session replaced the table with a copy. The first then saw the row again, and got `23505` for inserting it.

**Cause.** Its writes were to the old table's id, and its next statement read the new table. Only its `COMMIT` would have failed.

**Fix.** A statement that uses a table fails with `40001` if one that its transaction has written is gone.

**Test.** `TestATransactionNeverLosesSightOfItsOwnWrites`.

**What failed.** The model in `TestInterleavedSessionsMatchASerialModel` expected that `40001` only at `COMMIT`. It now also takes it from a statement, in just that case.

**Cost.** None: such a transaction could not commit.
