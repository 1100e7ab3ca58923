# A commit took back a limit to plants

Found by a model that tested 0.6.0 (D801, D821).

**How it showed.** `shoal.limit_to_plants` beside the `COMMIT` of a transaction that changed that user and wrote rows was acknowledged, and then gone. In the same way a commit that granted a new refreshed view made it unfilled again.

**Cause.** A pending commit stores whole users and views as it had them. Definitions looked at its claims, and functions did not.

**Fix.** Every edit that a statement stores goes through `commit.Unclaimed`, in `execution.changeCatalog`. `Filled` is no part of a definition any more: drafts ignore it, and a commit keeps the stored one.
Making the refresher wait for claims would have done too, but a refresh that gave up might not come again for a day.
Reading on found a third way: a token that was made before its namesake's limit had committed stayed unlimited. The commit now limits it.

**Tests.** `TestACommitTakesBackNoLimitToPlants`, `TestACommitLeavesAViewFilledThatWasRefreshedMeanwhile`, `TestATokenThatIsMadeBeforeItsUsersLimitCommitsIsLimitedToo`.

**Cost.** While any transaction is pending, a function's edit clones and compares the catalog once more, and may wait a second for a claim.
