# A held-back post, or a partition's former owner, brought deleted readings back

**Found by** a model that tested 0.6.0 (K805, O801).

**How it showed.** A proxy held a post for 6 s, while its sender sent it again and an admin deleted the reading. It came back with 204. A member of `shoal kafka` that had been cut off did the same with 100 readings of a partition that it no longer had.

**Cause.** A sensor whose newest readings are deleted takes any reading after those that remain. And the member gave each try a fresh deadline, whatever had become of the partition.

**Fix.** A post with no deadline says so in its command. For 600,000 stamps after a sensor's last deletion, the range skips the deleted readings' own times, and they are rejected as `late`.
The applier can read those times only in memory. For sealed or reclaimed history it goes by the barred stretch, but only up to the time of the deletion, so that a sensor whose clock was fast goes on.

The member marks each line with its partition. A try takes its deadline, asks the broker whether it is still a member if that is over 2 s ago, and drops the lines of partitions that have gone. A revocation waits for the last try.

**Not chosen.**

- Barring times after `TRUNCATE`. Emptying a table and posting the same lines again is how people reload one.
- Barring the connectors' posts too. Putting a wrong flag right, deleting and rewinding would then cost ten minutes. And it would not help after `TRUNCATE`.
- Leaving the group when a partition goes with lines unsaved. Two members with deferred lines would have passed the partitions to and fro for ever.

**Tests.** `TestAPostWithNoDeadlineBringsNoDeletedReadingBack`, `TestAnUndatedWriteSkipsWhatMayHaveBeenDeletedJustBefore`, `TestAPartitionsFormerOwnerBringsNoReadingBack`.

**Cost.** Eleven bytes in a post's command. Loading deleted times again by a plain post has to wait ten minutes. A member posts nothing while it cannot reach its coordinator.
