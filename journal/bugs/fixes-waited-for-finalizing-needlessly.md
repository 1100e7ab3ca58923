# Three fixes waited for finalizing, and left their bugs until then

**Found by** the models that tested and read those fixes.

The wrong guess behind all three was that anything newly stored needs cluster version 8. That holds for the catalog and for commands, which 0.6.0 decodes strictly. It does not hold for a row or an event, which 0.6.0 stores without knowing what it means.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| At version 7 a query saw [half of a migration](a-migration-was-seen-half-done.md). A transaction that began before finalizing and committed after it made a feed skip its `UPDATE` | A commit wrote its receipt only if the transaction had begun at version 8, and the feed's stand-in for receipts ended with version 7 | Receipts are written and read at every version. The stand-in is deleted, and with it a feed's 10 s without changes after a node's death | `TestAMigrationIsSeenWholeBeforeFinalizing`, `TestAFeedTellsOfAMigrationThatBeganBeforeFinalizing` |
| A running follower [missed a return to an image](a-follower-mixed-two-histories.md) under 5 s old | It left no marks | It leaves them through any node that has the function, and remembers its last while it runs. Its files are unchanged | `TestAnUnfinalizedClusterIsKnownToBePutBackHoweverSoonItReturns` |
| A recovery [lost a rewritten table's old rows](a-recovery-lost-the-old-rows-of-a-rewritten-table.md) | The catalog had no place for the former definition | An event keeps it, and a recovery reads those | `TestRowsThatASurvivorHasOnlyFromBeforeARewriteAreKept/before_finalizing` |

**Beside 0.6.0.** Three nodes of 0.6.0 held the small tables' range, and a fourth with the new program made 140 migrations beside a reader. Before the fix 1,271 of 15,508 counts were wrong, and after it 0 of 2,861, as readers now wait for the last step.
The fourth node then went back, and 0.6.0 recovered the cluster from one node and made a table. It frees only ids that its catalog has issued, so it keeps the receipts.
Three runs with their data on a shared and busy disk ended early with `40003`, when single commits took up to a second. The figure is from a run in memory.

**A wrong first fix.** The recovery read the events from any replica of the meta range. In 2 of 30 runs on crowded cores that was the survivor, which had yet to catch up, and the plan named nothing. It now reads them after a command of its own.

**Not chosen.**

- Refusing a migration or a rewrite until finalizing. The days before finalizing are for trying one's programs.
- Having readers wait for every pending commit. A dead node would stop them for 15 s.
- Guessing rewrites from the ids that a survivor holds. That would name every new table, and keep no rows.

**What remains.** A node that runs 0.6.0 writes no receipt, mark or event, and no later program can do that for it.
The event of a rewrite is recorded a moment after the commit, names its table by name, and is among the last 10,000. So a recovery misses it if that node dies in that moment, or if the table has been renamed.

**Cost.** What each fix costs after finalizing, it now costs before.
