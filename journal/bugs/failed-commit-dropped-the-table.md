# A COMMIT that failed had dropped the old table, and not saved the copy

**Found by** a review of the last release.

**How it showed.** A migration copied a table, dropped it, and bumped a version row that another session also bumped. It got `40003`, and both tables' rows were gone.
Moving rows into a table of readings had the same fault: the `DELETE` was saved first.

**Cause.** `COMMIT` stored the catalog, then the rows, then the readings, each for good.

**Fix.** The commit first becomes *pending* in the catalog: its definitions are written down, its new tables get ids but no names, and the names that it will change are claimed. Its rows are then held as intents,
its readings and any new columns are stored, the rows are decided, and all other definitions take effect at once. The rows include a verdict, so the meta range's leader can finish a commit that died,
or fence it by inserting the opposite. Readings that cannot replace anything still follow the rows. Rejected ones are sent again if a later step may have removed their rows.

**Tests.** `TestCommitThatConflictsSavesNoDefinition`, `TestCommitThatDiesAtAnyStepLosesNothing`, `TestCommitThatWasTakenForDeadCannotGoOn`, `TestReplacedTableIsNeverSeenEmpty`,
`TestNoDefinitionComesBetweenACommitsSteps`, `TestMigrationsOnRealNodes`, `TestTheMetaRangesLeaderFinishesACommitThatDied`.

**What failed on the way.** "Additions, rows, drops" has no place for a table that is dropped and made again, and leaves new tables behind after each conflict (reasoned). We first kept a dead commit's new tables
under other names. That lost nothing, but left a migration's version row without its tables. New columns must still come before the rows, or readers would meet rows that are wider than their table.

**Cost.** Two changes of the catalog where there was one, and a small row that stays. Rows beside definitions take intents. After a node's death, the
definitions can lag the rows, and their names stay claimed, for 10 to 15 s.
