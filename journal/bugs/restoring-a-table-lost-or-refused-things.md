# Restoring one table lost or refused what stood around it (B815, B816, U810, P808)

**Found by** models that tested 0.6.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A sequence gave its numbers again | Counters were paired only by their columns' names | They are also paired by their own names, or as a table's only one |
| A truncated table with an index was refused under a roll-up that joins it | A table with rules was always made anew | It stays, and its rules are dropped and made again |
| A truncated table of readings was refused under its roll-up | Any roll-up counted as lost | An empty one that the backup defines alike is replaced |
| Other tables' foreign keys to a dropped table stayed gone | Only the chosen tables' rules were made | Keys that refer to them are made too, or listed |
| Later constraints went with no word, and a refreshed view stayed stale | Nothing looked | The restore prints the former, and refreshes the latter |
| A grant on a table by device passed to a small table of that name, and showed all plants | The namesake's grants are kept | The restore is refused, and names the grant |

**Tests.** Those of `internal/tools/backup/replace_test.go`.
