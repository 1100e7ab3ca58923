# After a recovery, a new column showed the values of a lost one

**Found by** a tester, a model that wrote none of the code, on three processes.

**How it showed.** Two columns were added and filled just before a majority was lost. The survivor had the rows but not the columns. Every `UPDATE` of those rows
got `40001`. The next two columns that were added showed `250.5` and `0` in place of their defaults, the second being a text read as a number.

**Cause.** A row is a list of values, and a new column takes the next position. The revival passed the lost table ids, but not the lost positions.
A row that is wider than its table was taken to mean that the statement's catalog was old.

**Fix.** The meta range's revival marks the columns as in doubt, and no table can gain one, even in a transaction that was open. After the last revival, and once
the commits that were under way with definitions have ended, each table of rows is read. It gets a hidden column for every position that a row has beyond its own, of a type that
carries those values unchanged. The same change clears the mark, so a recovery that stops leaves the work to the next. The same case now shows the defaults, and the rows can be updated.

**What lost.** Cutting the rows: it writes every such row, and leaves their older versions as they were. A leap by a fixed amount: every later row would pay for it.

**On the way.** The cache of rows kept a column's kind after its last row was deleted, so a later column at that position would have been misread. And `shoal.definitions`
counted hidden columns, so a table of rows that looks like readings would have been restored as readings.

**Twins.** By reading, there are none: a column cannot be dropped, renamed or changed, and a table that is replaced takes a new id.

**Tests.** `recovery`: `TestANewColumnShowsNoValueOfOneThatARecoveryLost`, `TestNoColumnIsAddedUntilARecoveryThatStoppedIsRunAgain`, `TestATableOfRowsThatLostAColumnIsNotRestoredAsOneOfReadings`.
`rows`: `TestAColumnDoesNotKeepTheKindOfRowsThatAreGone`.

**Cost.** A recovery of the meta range reads every table of rows once, and `ADD COLUMN` gets `58000` meanwhile. It waits for interrupted commits with definitions, and after 30 s stops, to be run again. A tester met that with a commit of 86 MB.
The lost values stay in their rows, and count toward the limits on columns and on a row's size. The catalog gains a field, which older ones lack.

## Columns that an earlier release lost

Its recovery left no mark, so they were covered only by the next recovery of the meta range. To look at each `ADD COLUMN` would read the whole table every time.

**Fix.** Finalizing the upgrade to version 6 reads each table of rows once, and covers them in the same way (`TestANewColumnShowsNoValueOfOneThatAnEarlierReleaseLost`, which was expected to fail).
If a range is down it leaves that to `shoal recover` and goes on, since that range's recovery may need the new version. A column that was added before then already has the lost values, and nothing tells those from its own.

**Cost.** Finalizing takes as long as those reads.
