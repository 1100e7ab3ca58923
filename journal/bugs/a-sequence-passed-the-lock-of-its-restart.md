# A sequence passed the lock of its restart

**Found by** a model that tested the core.

**How it showed.** During a reload with `RESTART IDENTITY`, `nextval` drew from the old counter, and two rows got one id. An old snapshot's `setval` was lost.

**Cause.** Sequences looked at no lock, and went by the statement's catalog.

**Fix.** `nextval` and `setval` are admitted as writes of the owning table, under the newest catalog. A transaction that has used a counter fails at its next statement after a restart.

**Tests.** `TestASequenceGivesOutNoValueAcrossItsRestart`.

**Cost.** They wait for any lock on the table, since the catalog does not say which locks will restart it.
