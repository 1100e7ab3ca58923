# Refreshing a large new view failed

**How it showed.** `REFRESH MATERIALIZED VIEW` right after `CREATE` gave `40001` for views of 30,000 and 100,000 rows, and not for one of 500.

**Found by** testing large views on three nodes.

**Cause.** The first scheduled refresh was still committing. A refresh that loses to another's commit goes on, but one that had waited too long for another's intents counted as failed.

**Fix.** Both count as overtaken. The statement then pauses for as long as it has run. With no pause, two of three refreshes of 100,000 rows had not ended after 15 s, and with it two took 24 and 25 s, on busy cores. Those runs do not show what the pause gains.

**Left.** The two commits still hold each other up: 40,000 rows took 1 s alone, and up to 7 s beside `REFRESH`, before and after the fix. The likely cause is that a commit takes another's coordinator for dead after 500 ms.

**Test.** `TestARefreshThatAnotherKeepsWaitingTriesAgain`.
