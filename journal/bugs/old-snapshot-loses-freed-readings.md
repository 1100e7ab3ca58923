# An old snapshot silently lost what a retention, TRUNCATE or purge had freed

**Found by** a review of the last release.

**How it showed.** A statement that ran for over 30 s counted 0 readings, with no error, if a retention freed the sensor or its table was truncated
meanwhile. Rejected readings went the same way. After a restart, a snapshot from before a `DELETE` could show a fifth of its readings.

**Cause.** Those commands take data from every stamp at once, and the only guard ran when a column was read, which a column that is gone never is.
That guard was no part of a snapshot either. And a purge saved its stamp only if it raised the one in memory, which a purge that threw its job away might have done.

**Fix.** A range's header lists each freeing with its table, time and stamp, so the list is saved, split, merged and sent with it. A reader says which tables it
reads and from what cutoff (`scan.Scope`), and is refused with `72000` if it overlaps one. Open views are told of freed rows, and a reader that stops early, as
for a `LIMIT`, is checked too. Every job that frees anything stores the expiry list.

**Tests.** `TestASnapshotFromBeforeAFreeingIsRefused`, `TestAnOpenViewNoticesThatItsRowsWereFreed`, `TestAReaderThatStopsEarlyNoticesADroppedTable`,
`TestAPurgeIsRememberedAfterAPowerCut`, and through SQL `TestAFreeingEndsOnlyTheOlderSnapshotsThatNeedItsData`.

**On the way.** Raising the range's oldest stamp is simpler, but ends the snapshots of every other table too.

**Cost.** A longer header, in range data format 4. An old snapshot of a table of rows that has been dropped gets `72000`, where it got `42P01` or nothing.
