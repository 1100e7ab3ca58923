# A message of several statements could be refused after more than 2 s

**Found by** a review of the last release.

**How it showed.** The first statement waited 1.1 s for a pause, and the second 1.5 s for a range without a majority. Torture's story of a late commit had been changed to avoid this.

**Cause.** Each statement had a deadline of its own.

**Fix.** In the first 2 s of a message, a statement takes over the time for which the cluster held up the earlier ones. So do the statements of a pipeline, and the commit at its `Sync`.
Only waits of 400 ms or more count, so a script on a healthy cluster inherits nothing, however long it is. That [was not enough](short-waits-put-off-a-messages-refusal.md). The story sends its statements together again.

**Test.** `sql` `TestAMessagesStatementsShareTheTimeThatTheyWereHeldUp`.

**Cost.** A message that was held up for most of 2 s can get `53000` where its next statement might have succeeded.
