# A connector's further try undid a TRUNCATE, and a Kafka member's restart any deletion

**Found by** a model that read [the fix for `DELETE`](a-sessions-former-holder-brought-readings-back.md).

**How it showed.** A `shoal mqtt` whose session another had taken got through after a `TRUNCATE`, and the reading was back. A Kafka member that started in a partition which deferred lines had kept uncommitted brought back all that had been deleted or truncated since.

**Cause.** A `TRUNCATE` gives the table a new id, so no range has a tombstone to compare `X-Shoal-Held-Since` with. And nothing told a member that the records after a commit had been posted.

**Fix.** Under its lock, a `TRUNCATE` reads a stamp and the newest time that the table has had, deleted readings included, and leaves both in the catalog. A post that is held since before that stamp has its readings up to that time rejected as `late`.
If the ranges do not answer in half a second, the time is the furthest that a reading could have, since a `TRUNCATE` must work while ranges are down.

A member posts nothing of a partition until its commit has a stamp from before that post. The next owner sends that stamp with the records that the partition had when it took over.
The stamp leaves the commit at a clean stop, and after 5 quiet seconds, so that deleting and then producing the same times again works. An operator's rewind replaces it.

| Option | Verdict |
| --- | --- |
| Keep the old id's data for ten minutes, and compare | It is exact, but `TRUNCATE` is the remedy for full disks and full memory, and a connector can hold lines for longer |
| Bar all up to the statement's time | A device whose clock is fast gets through. And a table that was empty would bar history from a connector that has restarted |
| Bar all up to five minutes after that | A subscriber that restarts just after a `TRUNCATE` would have fresh readings set aside |
| **Bar all up to the table's newest reading** | Chosen |

**A post with no deadline is still not barred.** That was built: [one line](../attempts/a-truncation-bars-plain-posts.patch). With it, the case M801 fails. It truncates a table and posts the same lines again, as a job that reloads a table does, and gets 400 for ten minutes.
[No rule can tell that from a held-back copy](a-held-back-request-cannot-be-told-from-a-new-one.md). Reloading is plain use, and the other takes a proxy's fault at that moment, so the new bug would be worse than the old.

**Left.** A subscriber's first try has no stamp while its broker has just answered. To bring a reading back, its session must be taken, and the reading saved and deleted, within that try's 5 s. Closing that takes a read of the clock before every post.

**Cost.** A `TRUNCATE` of readings looks at each sensor's newest reading. A held line that was never saved is set aside too, if it is as old as a truncated one. A member makes one more commit before it posts from a quiet partition, and posts nothing while that fails.

**Tests.** `TestAHeldReadingThatWasTruncatedStaysAway`, `TestAHeldValueIsNotSavedWithoutItsTruncatedStatus`, `TestASessionsFormerHolderBringsNoReadingBack`, `TestAMemberThatResumesAnUncommittedPartitionBringsNoReadingBack`, `TestRecordsThatFollowACleanStopOrARewindFillDeletedTimes`, `TestTheBarOfADeletionEndsAfterTenMinutes`.
