# Refreshing a large new view failed

**How it showed.** `REFRESH MATERIALIZED VIEW` right after `CREATE` gave `40001` for views of 30,000 and 100,000 rows, and not for one of 500.

**Found by** testing large views on three nodes.

**Cause.** The first scheduled refresh was still committing. A refresh that loses to another's commit goes on, but one that had waited too long for another's intents counted as failed.

**Fix.** Both count as overtaken.

**Test.** `TestARefreshThatAnotherKeepsWaitingTriesAgain`.
