# Three statements took a name wrongly

Found by a model that tested 0.6.0 (D809, D816, U811).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `CREATE TABLE audit_log AS TABLE audit_log` made an empty copy | Its query was bound again once the new table hid the view | The new table hides nothing from that query | `TestCreateTableAsReadsWhatItNamedBeforeTheTableWasMade` |
| `LIKE` said that a view does not exist | It looked only among tables | It takes the view's columns | `TestLikeTakesTheColumnsOfAView` |
| Renaming a table renamed its primary key | The name was derived from the table's | It is stored at the renaming, and a later table of the old name gets `_pkey1` | `TestAPrimaryKeyKeepsItsNameWhenItsTableIsRenamed` |

Two tables that have swapped names each have the other's usual name for their key, so no order of renamings restores them. A restore may therefore take the usual name of a table that it has yet to finish.

Two smaller differences from PostgreSQL went with these. The parts of an `ALTER TABLE` ran as written, and now run in its passes (`TestThePartsOfAnAlterTableRunInPostgreSQLsOrder`).
A portal `FOR UPDATE` started at its first fetch, and now at its `Bind` (N932, found by a model that tested the fixes; `TestAPortalForUpdateHasTheRowsOfItsBind`).
The same tester found that `DECLARE` was refused in a message of several statements, and that a failed `BEGIN` left a failed block (`TestACursorLastsForTheRestOfItsMessage`, `TestABeginThatFailsOpensNoBlock`).

A reviewer found two faults in the naming of keys. A restore renamed a key by a usual name that the new table had not got, and a rename clashed with a name that 0.6.0 had given twice (`TestARestoreNamesAKeyWhoseUsualNameIsTaken`, `TestWhatAnEarlierReleaseLeftBrokenHoldsUpNoDefinition`).
