# `DISCARD ALL` ran after an uncommitted write

**How it showed.** After an `INSERT` in the same pipeline or message, it was accepted, where PostgreSQL gives `25001`.
Nothing was lost or wrongly committed: the row was saved at the `Sync`, and rolled back by a later error.

**Found by** a model, as a lead that the test below confirmed.

**Cause.** Only `BEGIN` counted as a transaction block.

**Fix.** It is also refused if its transaction has uncommitted changes. After statements that only read, it is still accepted.

**Test.** `TestDiscardAllIsRefusedAfterAWriteInItsPipeline`.

**Cost.** None.
