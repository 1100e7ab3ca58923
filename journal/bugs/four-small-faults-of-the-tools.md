# Four small faults of the tools

Testers, models that wrote none of the code, suspected these, and each was then reproduced.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An earlier release's backup with a table named `pg_stat_activity` or `pg_class` stopped its restore with `22P04`. One named `pg_inherits` came back empty, with no word | Those releases copied the system table of that name, so the rows are not in the backup | All else is restored. The table is made empty and named, and the command exits with 1 | `TestAnEarlierBackupOfTablesWithSystemNamesRestoresAllThatItHolds` |
| A `setval` to a lower value during a backup restored a counter behind its rows | Counters are no part of a snapshot, and were read after all rows | They are read just before and just after the snapshot is taken, and the higher is kept. It costs one more query. That missed a counter that rose and was set back between the two. So a counter's row now also counts how often it was lowered, and the snapshot is taken again if that changed. After 20 tries the backup fails | `TestACounterThatIsSetBackDuringABackupIsRestoredPastItsRows`, `TestACounterThatRisesAndIsSetBackAroundTheSnapshotIsRestoredPastItsRows` |
| `--repeated-hour first` put 02:50 and then 02:10 into different hours | A fall was taken for the clock's turn, though with no other reading the file may be newest first | The flag decides, and without it the file is in doubt | `TestOnlyATurnOfTheClockEndsTheFirstHour` |
| `shoal recover` named one silent node for each try | Only the first error was kept | It has a line for each | `TestEveryNodeThatDoesNotAnswerIsNamedAtOnce` |
