# COMMIT and REPEATABLE READ missed a revocation that had been acknowledged

**How it showed.** On a node with no replica of the meta range, an admin who had just been revoked committed a `GRANT admin` to themselves, in 28 of 30 tries. The review before this round found it.

**Cause.** Both went by the node's own copy of the catalog, which lagged by up to 100 ms.

**Fix.** A commit that writes, and each statement under an older snapshot, reads the clock and checks the role in that catalog. A definition checks it again in the very catalog that it changes.

**Tests.** `TestRevocationHoldsForWhatWasBegunBefore`, `TestDefinitionChecksTheRoleInTheCatalogThatItChanges`, `TestRevokedAdminCannotSeeOtherSessions`.

**Cost.** One more read of the clock for such a commit or statement.
