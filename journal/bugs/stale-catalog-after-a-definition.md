# After one definition, a transaction kept its old catalog

**Found by** a review of the last release.

**How it showed.** After `CREATE TABLE`, a transaction read readings that another had truncated. Its new column showed the values of another session's. A `DROP TABLE IF EXISTS` that
had found nothing dropped, at `COMMIT`, a table that was made later. It did not see its own retention.

**Cause.** The private catalog was never brought up to date, and the commit ran each statement's edit again, by name.

**Fix.** A transaction's definitions are now the difference between two catalogs, `catalog.Draft`. That is laid over the catalog of each later snapshot, and of the commit.
A name that both sides changed is a conflict, and so is a view, a sequence's name or the last admin that the other side spoiled. Cutoffs come from the private catalog.
`shoal.backfill` refuses a table with a private id, where it would have stored readings that nobody could read, and then removed their rejected rows.

**Tests.** `TestTransactionWithDefinitionsSeesOthersDefinitions`, `TestDefinitionsThatClashAreAConflict`, `TestCommitStoresWhatItsDefinitionsDid`, `TestTransactionSeesItsOwnRetention`, `TestBackfillRefusesATableThatIsNotCommitted`.

**What failed on the way.** The model of interleaved sessions let two transactions replace one table. It now demands that the second fails.

**Cost.** Two transactions that define the same name get `40001`, also with `IF NOT EXISTS`, and so do two that change cluster settings.
