# Building an index hung, or left a part behind

Found by a model that tested 0.6.0 (D812, D813), and by one that tested the fixes (N901, N902).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Of two `CREATE INDEX IF NOT EXISTS`, the first failed after 31 s | The second replaced its index, and the first took that for a lock | The second joins in, since filling is safe to repeat. A builder whose index is gone fails at once | `TestTwoSessionsThatMakeOneIndexBothSucceed`, `TestAnIndexThatIsDroppedWhileItIsBuiltFailsAtOnce` |
| A canceled unique index stayed, and refused writes | Its id was noted only after the step that stores it had returned | It is dropped by its definition | `TestACanceledIndexIsGoneWheneverTheCancelComes` |
| It still did, once in 166 cancels on a crowded machine | The commit that finishes the index follows the statement, and nothing tidied up if that failed. The first test only failed steps that had been stored | The index is dropped after a failed commit too | `TestAnIndexThatIsCanceledBetweenTwoStepsIsGone` |
| A dead node's foreign key left an old primary key enforced | Its unfinished index has no name, and followed the table to its new key | A new key and `REINDEX TABLE` drop it | `TestTheIndexOfAForeignKeyThatDiedDoesNotOutliveItsKey` |
| A query by an index missed a row that its transaction had written | Another commit took the entry away, and the transaction had none of its own | Its own versions of stored rows are candidates too | `TestAnIndexFindsARowThatItsTransactionWroteAndAnotherHasChanged` |

Having the second builder wait would need a lease to tell whether the first is alive. Joining needs nothing, and also lets a statement go on from where a dead one stopped.
The first version read an index's `Lost` after deleting it from its list, so a `REINDEX` that failed dropped the constraint. A test of real recoveries showed it, and `TestAReindexThatFailsKeepsTheIndexesThatWereLost` now does.
