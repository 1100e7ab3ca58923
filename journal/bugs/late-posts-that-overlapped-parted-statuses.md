# Late posts that overlapped parted values from their statuses

**Found by** random posts of a model that [mended the other ways](values-were-parted-from-their-statuses.md).

**How it showed.** In a table that stores late readings, an untagged value and a `Bad` line of the same microsecond were both saved. Of about 3,100 values in random overlapping posts to a real node, 30 stood beside another line's status. None does now.

**Cause.** A backfill compares values with statuses at one stamp. Its command then only asked whether its own sensors had changed since.

**Fix.** The command also says, for each partner that reached into its times, how far. A range holds the device if a partner has since been appended to as far as a further one of those times, or may have been backfilled at one. The writer then compares again, bare values too.

| Option | Verdict |
| --- | --- |
| Heed as a live write does | Every value that is older than the newest status would be held for ever |
| Ask whether the partner has a reading with a later stamp | Replicas forget stamps at moments of their own, and would disagree |
| Hold if the partner has that very time in memory | A value beside its own stored status, or beside a deleted one, would be held for ever, and sealed times cannot be told |
| **List how far each partner reached** | Chosen. A table with no statuses lists nothing |

**Cost.** A new kind of command, and one more read in each round of a post's backfill. These are the medians of 25 late posts to one node, in ms, in three alternate runs on a shared machine. Live posts are not changed.

| Post | 2,000 readings before | after | 40,000 before | after |
| --- | --- | --- | --- | --- |
| No statuses | 4.9, 5.0, 4.9 | 5.4, 7.1, 12.2 | 46, 33, 41 | 40, 43, 65 |
| Tagged `Good` | 22, 15, 15 | 30, 34, 47 | 175, 137, 188 | 170, 193, 217 |

**Left.** A device that has too much in one post for one command is staged, or sent in several rounds, and is compared only once. `TestALongPostsLateValueIsNotSavedBesideAStatusThatFollowedItsCheck` is expected to fail.

**Tests.** `TestABackfillIsHeldIfAStatusHasTakenItsTimeSinceItsCheck`, `TestLatePostsThatOverlapPartNoValueFromItsStatus`, and the simulation's `TestPostsWithStatuses`.
