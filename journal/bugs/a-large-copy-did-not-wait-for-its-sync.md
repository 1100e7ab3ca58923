# A large `COPY` did not wait for its `Sync`

**How it showed.** A pipelined `COPY` of over 250,000 readings or 16 MiB of texts was saved, though a later statement before the `Sync` failed. So was one with `BACKFILL`.

**Found by** a tester, a model that wrote none of the code, by reading.

**Cause.** A `COPY` learns only at its end that more follows. It then moved its readings to the transaction only if they were all in memory.

**Fix.** It reads the spooled ones back into the transaction too. A backfill cannot be rolled back, so it gets `25001` and saves nothing.

**Test.** `TestALargeCopyByExecuteWaitsForItsSync`.

**Cost.** Such a `COPY` is held to a transaction's memory, in which up to 500,000 of its readings count twice. Past that it gets `54000`.

**A fault of the fix.** The commit's error numbered the spooled readings by device, and so named the wrong one, as a tester (a model) found.
They are now numbered in the order of their lines, for a sort of 8 bytes a reading (`TestALargeCopyByExecuteNamesTheReadingThatWasRejected`).
