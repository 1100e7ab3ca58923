# A refused restore left closed tables

**How it showed.** In random chains of definitions, backups and restores, a roll-up could not be made again. Its table stayed closed, and every later backup failed.

**Found by** a model that tested the operator's tools.

**Cause.** With no table to replace, the definitions ran outside a transaction.

**Fix.** They always run in one.

**Test.** `TestARefusedRestoreOfATableCostsNothing`.

**Cost.** None.
