# A restore did not keep the next value of a sequence

**How it showed.** After a restore, the ids of rows that had been deleted were given out again. One row with the highest id made every later `INSERT` fail.

**Found by** a review of the last release.

**Cause.** A sequence was resumed from `max(column)`.

**Fix.** `shoal.sequences` shows each counter, and a backup stores a `setval` with it.

**Test.** `TestRestoredSequencesGoOnWhereTheyWere`, with unused, spent and nearly spent sequences.

**On the way.** Reading the counter at the snapshot would be wrong: nothing waits for its change to be visible, so a snapshot can show a row and not the
value that numbered it. The newest version is learned from a conditional deletion that cannot succeed, which full disks allow too.

**Cost.** One log entry for each sequence whenever the view is read. Old backups still resume from the highest value, as they hold nothing else.
