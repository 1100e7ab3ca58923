# A namesake from a transaction had no limit

**Found by** a model that tested the manual's procedures and earlier fixes.

**How it showed.** A new user saw every plant if its token was limited after its transaction's snapshot. So did a token that was made between a `DROP USER` and its `ROLLBACK`.

**Cause.** The limit was copied from the transaction's own catalog.

**Fix.** A new user takes its token's limit as it is stored, and a new admin gets `40001` instead. A token goes by the stored user if its transaction has none.

**Tests.** `TestANewAccountTakesTheLimitOfItsNamesake` and `TestANewAdminDoesNotCommitOnceItsNamesakeIsLimited`.

**Cost.** None.
