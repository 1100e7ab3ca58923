# A row that was written at a lost stamp could not be upserted

**How it showed.** `TestANewColumnShowsNoValueOfOneThatARecoveryLost` failed once, on a busy machine. After `shoal recover`, an `INSERT ... ON CONFLICT DO UPDATE` got `40001` for 85 s.

**Cause.** A leader refuses a change whose `Seen` is among the stamps that its range has lost, since the reader may have missed a write. But an upsert learns of its row from a conflict,
and its `Seen` is then the row's own stamp. If the row was written just before the loss, every retry had the same stamp. Reboots of a majority could do the same.

**Fix.** Such a change carries the row's values, which are compared, so it relies on no snapshot and is not refused.

**Test.** `TestARowThatWasWrittenAtALostStampCanBeReplaced`.
