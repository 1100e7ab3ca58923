# A held-back request with no deadline cannot be told from a new one (open)

**Found by** a model that tested 0.6.0 (K805), and one that reviewed [its fix](a-deleted-reading-came-back.md).

**How it shows.** Such a request brings readings back after `TRUNCATE`, or over ten minutes after a `DELETE`. Within those ten minutes, a post that is meant to fill the deleted times again is rejected.

**Why no rule mends both.** Take two runs. In the first, a proxy holds a post, its sender sends it again, that copy is saved and deleted, and the proxy lets the first go. In the second, a post is saved and deleted, and its sender then posts the same lines on purpose.
The cluster receives the same bytes, on the same connections and at the same moments: a proxy opens its own connection when it pleases, and line protocol has no time of sending. So it does the same in both, and the first needs a refusal where the second needs a save.
Only the sender can tell them apart, which is what a deadline does. The same holds for SQL. All that is left to choose is for how long to take the first for granted: ten minutes after a `DELETE`, and not at all after `TRUNCATE`, which is how people load a table again. [A bar after `TRUNCATE` was built](a-further-try-undid-a-truncation.md), and failed just that.

**Other values.** A post whose values differ from the deleted ones is no copy of them, so the proof does not cover it. Three ways to let it in were worked through against the code, and none was built:

| Way | Why not |
| --- | --- |
| The applier compares the values | Each replica blanks deleted values at a moment of its own, from a minute and a half after the deletion. Replicas would then disagree on what the post saved |
| The tombstone keeps a digest | A post has any part of the deleted readings, so it takes one for each reading. That is as large as the readings, and gives away values that are meant to be gone |
| The router reads the deleted values at one replica, and sends again with no guard | It is sound, but works only until those are blanked, sealed away or reclaimed, and only for sensors of which no value is as before. The same refill would work one time and not the next. It is the one to build if blanking is put off for ten minutes |

**What is mended.** The reply told such a sender to store late readings, which does not help. It now says that the reading was deleted, and to send a deadline. That takes a second read, if a post with no deadline has a late reading. Any other post is as before.
At first the one read that sorts skipped readings asked for that too. Sending 5,000 readings again then took 38, 54 and 38 ms, against 53, 34 and 26, and 2.5 to 3.3 times their first post, against 2.2 to 2.5 (a shared machine).

**Tests.** `TestAPostWithNoDeadlineBringsNoDeletedReadingBack`. `TestAPostWithNoDeadlineBringsNoTruncatedReadingBack` and `TestAPostWithNoDeadlinePutsAnotherValueWhereOneWasJustDeleted` are expected to fail.
