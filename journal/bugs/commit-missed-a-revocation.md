# COMMIT and REPEATABLE READ missed a revocation that had been acknowledged

**How it showed.** On a node with no replica of the meta range, an admin who had just been revoked committed a `GRANT admin` to themselves, in 28 of 30 tries. A review of the last release found it.

**Cause.** Both went by the node's own copy of the catalog, which lagged by up to 100 ms.

**Fix.** A commit that writes, and each statement under an older snapshot, reads the clock and checks the role in that catalog. A definition checks it again in the very catalog that it changes.

**Tests.** `TestRevocationHoldsForWhatWasBegunBefore`, `TestDefinitionChecksTheRoleInTheCatalogThatItChanges`, `TestRevokedAdminCannotSeeOtherSessions`.

**Cost.** One more read of the clock for such a commit or statement.

## So did a post whose body came late

**How it showed.** A post sent its headers, `DROP USER` was acknowledged 0.3 s later, and only then came its body. On a node with no replica of the meta range, 17 of 20 were saved. A tester, a model that wrote none of the code, found it.

**Cause and fix.** The second check of its sender also went by the node's own copy. It now reads the clock, within the post's deadline. **Test.** `TestAPostThatIsKeptBackEndsWithItsToken`.

**Cost.** One more read of the clock for a post that is saved over 0.1 s after its first check. A quicker one is still judged by that check alone, since a second would cost every post a round trip.
