# A transaction's readings went unguarded

**Found by** a model that tested 0.6.0 (K809), and one that tested this release (N903, N904, N905).

| How it showed | Cause | Fix |
| --- | --- | --- |
| An `INSERT` counted a reading and its `COMMIT` succeeded, but a post had made it late in between | Only a warning said so, and drivers hide those | The commit looks first, and gives `40001`. If the post comes later still, it gives `40003` |
| 782 transactions each held a row `FOR UPDATE` and added one to a total in readings, which ended at 714 | The rows were committed before the readings, so the next holder could miss those | Such a transaction saves its readings first, while its rows are held |
| One such transaction in eight got `40003`, with its readings saved | A senior rival aborts a request that has only intents | It records that it is ready before that step, and is confirmed at a later stamp. Rivals leave a pending commit half a second |
| Two `REPEATABLE READ` transactions corrected one reading, and one correction was lost | Nothing checks readings against a snapshot | `25001`, if the transaction has read that table |

**Not chosen.** `23000` for the first, as a lone statement gives. Clients take any error but `40003` for a rollback.
Saving the readings first after any `UPDATE`. Whoever sees a reading should find the rows that came with it, so that order is kept unless the transaction has read the readings' table.

**Tests.** `TestACommitFailsIfAnotherHasMadeACountedReadingLate`, `TestWhoeverChangesAHeldRowNextSeesTheReadingsThatCameWithIt`, `TestASeniorRivalWaitsForACommitWhosePreludeIsUnderWay`, `TestRepeatableReadCorrectsNoReadingThatItHasRead`.

**Cost.** One more read for a commit with several readings. A commit that saves readings while it holds stored rows takes one more round, and readers of those rows wait for it for up to 50 ms.
