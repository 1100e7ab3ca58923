# A COMMIT that failed had dropped the old table, and not saved the copy

**How it showed.** A migration copied a table, dropped it, and bumped a version row that another session also bumped. It got `40003`, and both tables' rows were gone.
Moving rows into a table of readings had the same fault: the `DELETE` was saved first.

**Cause.** `COMMIT` stored the catalog, then the rows, then the readings, each for good.

**Fix.** The commit first becomes *pending* in the catalog: its new tables get ids but no names, and the names that it will change are claimed. Its rows are then held as intents,
its readings and any new columns are stored, the rows are decided, and all other definitions take effect at once. If that last step fails after rows were deleted or changed,
the new tables are kept under other names. The meta range's leader ends commits that died. Rejected readings are sent again if a later step may have removed their rows.

**Tests.** `TestCommitThatConflictsSavesNoDefinition`, `TestCommitThatDiesAtAnyStepLosesNothing`, `TestReplacedTableIsNeverSeenEmpty`, `TestNoDefinitionComesBetweenACommitsSteps`, `TestMigrationsOnRealNodes`.

**What was set aside.** "Additions, rows, drops" has no place for a table that is dropped and made again, and leaves new tables behind after each conflict. Refusing the mix breaks migrations.
Letting the leader finish a commit that died would make it atomic, but readers would meanwhile meet rows that are wider than their table (all reasoned).

**Cost.** Two changes of the catalog where there was one. Rows beside readings always take intents. A node's death can block definitions of the same names for 30 s, and leave
a transaction's rows without its definitions, which its client is told as `40003` or sees as a broken connection.
