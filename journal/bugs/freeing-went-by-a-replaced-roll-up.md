# `shoal.free_expired` ignored what its transaction had done to roll-ups

**Found by** a model that tested changes to data and definitions, and one that tested freeing.

**How it showed.** After a longer retention for a roll-up in the same message, the call freed 25 of 30 days by the old one. After `CREATE MATERIALIZED VIEW`, it freed readings that the new roll-up had just counted.

**Cause.** The check of the transaction's own changes looked the name up among tables only, while the function also took roll-ups. It did not compare a table's roll-ups at all.

**Fix.** Both use one look-up. The check compares the table, its companions and their roll-ups, with and without the transaction's definitions, and gives `25001` if they differ. `shoal.backfill` has the same check.

**Tests.** `TestNothingIsFreedByARollupThatTheTransactionHasChanged`.

**Cost.** Such a script must commit before the call.
