# Restoring one table lost or refused what stood around it (B815, B816, U810, P808)

**Found by** models that tested 0.6.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A sequence gave its numbers again | Counters were paired only by their columns' names | They are also paired by their own names, or as a table's only one |
| A truncated table with an index was refused under a roll-up that joins it | A table with rules was always made anew | It stays, and its rules are dropped and made again |
| A truncated table of readings was refused under its roll-up | Any roll-up counted as lost | An empty one that the backup defines alike is replaced |
| Other tables' foreign keys to a dropped table stayed gone | Only the chosen tables' rules were made | Plain keys of unaltered tables are made too, and the others listed |
| Later constraints went with no word, and a refreshed view stayed stale | Nothing looked | The restore prints the former, and refreshes the latter |
| A grant on a table by device passed to a small table of that name, and showed all plants | The namesake's grants are kept | The restore is refused, and names the grant |

**Tests.** Those of `internal/tools/backup/replace_test.go`.

A model that tested 0.7.0 found more of the kind (N960, N963 to N966).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a restore had stopped, the advised `TRUNCATE` opened the table with no constraints | Rules come after the data, and only the command knew them | The table records the rules that it is owed, and stays closed until it has them. Options that say how writes are read are set before the data |
| A retention of five years became the backup's 30 days | The table's options went with it | It keeps its namesake's retention, and the restore prints the backup's |
| Gateways wrote to the table that was put aside | Tag maps follow a renaming | The restore prints the call that points each back. It cannot know that the renaming was only to make room |
| A killed restore set a sequence back | It was lowered to the backup's, and then raised | It is never lowered |

Making the rules before the data would need no record. But rows that fail one must still be loaded, and foreign keys would dictate an order.

**A wrong first fix.** It added every key of the backup that referred to the restored table. A model that reviewed it got back an `ON DELETE CASCADE` that the operator had removed, and lost rows by it. Test: `TestARestoreOfATablePutsNoDoubtfulKeyOnAnother`.
