# A feed's position skipped changes, or ended for no reason

**Found by** a model that tested 0.6.0, and N906 by one that tested this release.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| K807 | `LIMIT 100` gave 100 of a commit's 250 rows, and never the rest | All rows of a commit had the position that follows it | Each but the last has its number in the commit. The present rows have no order, so theirs give `72000` |
| R804 | A position in doubt worked again, and skipped a change | The expiry deleted the entry by which the doubt is found | It keeps that while a position that may have missed it is admitted |
| D819 | A reader who was newly limited kept stale rows of other plants | The whole feed's position served any part | Only for `plant =>` |
| R805 | A reader who called every 26 s of 30 lost its position | That was as old as the last change | A row with a `diff` of 0 follows, if its position would last longer by more than a moment |
| T801, H808 | `72000` for a good position, at each step of a retention | The read's scope had the table's readings | It has none. A snapshot that is still too old is taken again, or gives `40001` |
| N906 | A node that died in a commit across 1,200 ranges stalled its table's feed for 30 s | The read began again for each range with an undecided change | One scan meets them all, and they are looked up side by side. So are a blocked writer's |
| U807, P809, O817 | psycopg got `0A000` for ever after `ADD COLUMN` | It never prepares a statement anew | libpq asks for the columns of each portal, and a call of a feed then gets the new ones |

**Options for K807.** Refusing `LIMIT` would leave a reader that fails between two rows, as the manual's own loop can. Giving those rows the position before the commit repeats changes, and never gets past a commit that is larger than the limit.
The number counts the rows that are not shown too, so a retention or a limit to plants does not shift it.

**Tests.** Those in `internal/sql/feed_positions_test.go`, `TestOneScanMeetsTheUndecidedChangesOfAllItsRanges` and `TestAPreparedCallOfAFeedOutlivesItsColumnsIfItsPortalIsDescribed`.

**Cost.** A reader that finds commits by equal positions must compare their first 16 digits. Each call that starts within a commit reads all of it again.
