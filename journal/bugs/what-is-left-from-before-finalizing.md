# What is left from before finalizing, and from a false vouch

**Found by** models that read the fixes of these. Each remaining one has a test that is expected to fail.

## A recovery missed the rewrite of a table that was renamed since (fixed)

**Cause.** Below cluster version 8 a rewrite is remembered by an event, which has the table's name. The new id is not known yet when that is written.

**Fix.** A renaming is such an event too, and a recovery follows them in order. So a later table of the old name no longer gets the rewrite either.

**Test.** `TestARecoveryKnowsOfARewriteFromBeforeFinalizingWhoseTableWasRenamed`.

**What no fix can reach.** A node of 0.6.0 writes no event, and the catalog keeps no earlier definition. The survivor then has rows under an id that the catalog lacks, with no columns to read them by, just as after a `DROP TABLE`.
The event of a node that dies at its commit could only be made safe by storing it in the catalog, which 0.6.0 decodes strictly. Test: `TestARecoveryKnowsOfARewriteThatLeftNoEvent`.

## Readings outlast an advisory lock

No command of readings that 0.6.0 applies has a last stamp, and [nothing bounds how long a node stands still](a-deletion-outlasted-its-advisory-lock.md) between its check and its sending. The write is not acknowledged.
So the only fix is to refuse readings under an advisory lock until finalizing. Every such job that works on 0.6.0 would then fail from its node's upgrade on, with no fault at all, to spare it a fault that it has had on 0.6.0. That is the worse bug.
Test: `TestNoReadingOutlastsItsAdvisoryLockBeforeFinalizing`.

## A node goes back to 0.6.0 while a migration commits

Between a migration's rows and its last step, the stored catalog either shows the new column or hides it. If it is hidden, a feed of 0.6.0 [passes over the update](an-older-nodes-feed-passed-over-a-new-column.md). If it is shown, every reader sees half a migration.
The commit must choose before it stores its rows. A node can go back after that, and 0.6.0 asks nobody before it serves. So one of the two stays possible.
Showing the column until finalizing would make the half-done migration plain use for tables with feeds, while this takes a return to 0.6.0 within one commit.
Test: `TestAFeedsNewColumnIsStoredBeforeItsValuesIfANodeGoesBackMeanwhile`.

## A follower on a node of 0.6.0

That node takes no mark. A restart of it that takes 3 s, and a return of all nodes to an image that is 3 s old, both give the follower a broken connection and then a higher stamp. So it does the same in both.
Taking a new backup would be safe. But a rolling upgrade restarts the follower's node, so each would lose the moments of that backup's duration, against a return to an image that must be taken and put back within 5 s.
Test: `TestAClusterWithNoMarksIsInDoubtHoweverSoonItReturns`.

## An index after a false vouch

Until the holder of the lost writes returns, all that any node has is the same as after a true vouch. Only emptying every index at every vouch would cover that, and unique keys would then refuse writes until a `REINDEX`, after each true one too.
Emptying them when the holder returns would cover the rest. But it takes new ids, which the other history may have given to tables, and the operator can still choose that history. So it waits for the choice.
Test: `TestAnIndexAgreesWithItsRowsAfterAFalseVouch`.
