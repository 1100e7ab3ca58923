# A restore finalized in silence, or twice

**Found by** a model that tested the fixes (N1049, and three leads).

**How it showed.** A backup that 0.6.0 took of a finalized cluster came back with `good_statuses = '*'` in place of its list. A backup from before finalizing got `'*'`, and other months in 0.5.0's views, with no word.
`good_statuses = 'Gültig, *'` was accepted, and its `*` did nothing. `Good (Bad)` and `0 (Ungültig)` counted as good.

**Cause.** The restore went by the moment's `version`, a field that 0.6.0 drops. Only finalizing had the warnings. The `*` was compared with the whole list, and a status was judged by its first word or its code.

**Fix.** From version 8 the digest of the accounts starts with `8:`. 0.6.0 copies that field and only compares it. All else that such a backup has is text or bytes that the nodes made, and the restore asks the version for nothing else.
The restore prints finalizing's warnings, which one function now makes for both. A `*` counts anywhere in the list, and a status that may say either is in doubt.

| Option | Verdict |
| --- | --- |
| Add nothing if any table has a list | A cluster whose tables have none would still get `'*'` |
| Refuse 0.6.0's backup command | A follower that was left running would stop taking backups |
| A row in `shoal.definitions` | Every reader of that view would see it |

**Tests.** `TestOnlyAnEarlierBackupsTablesTakeAnyStatusForGood`, `TestARestoreNamesTheOldViewsWhoseMonthsItChanges`, `TestAnImportGoesByItsTablesGoodStatuses`, `TestAStatusThatMaySayEitherIsNotUnderstood`.
