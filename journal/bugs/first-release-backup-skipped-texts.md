# The first release's backup left out all text readings

**How it showed.** `shoal backup` of 0.1.0 exited 0 against an upgraded cluster, and its backup had no text readings.

**Found by** a review of the last release.

**Cause.** It skips the kinds in `shoal.definitions` that it does not know. So did its successor.

**Fix.** The cluster refuses that program's query. Backup and restore now refuse a kind that they do not know.

**Test.** `TestTheFirstReleasesBackupIsRefused`, `TestAKindOfDefinitionThatIsNotKnownIsRefused`.

**On the way.** Renaming a column of the view would have stopped users' programs, and the later release's backup and import, which send the same query.
So the first release is told by that exact text, in a read-only `REPEATABLE READ` transaction, from a session that has not set the idle timeout.

**Cost.** Another program that does exactly the same is refused too, until it changes its text in any way.
