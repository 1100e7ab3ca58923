# A writer could empty the audit log, and a crash could leave a change out of it

**Found by** the model that wrote the log, and listed by one that read the journal.

**How it showed.** Some thousands of truncations with long comments pushed out every older entry. An entry was also written after its change, and the reply waited only 250 ms for it.

**Cause.** All users shared 8 MiB, oldest first. Nothing tied a change to its entry.

**Fix.** Each user has 8 MiB, and all failed logins count as one user, since anyone can claim a name. Past 32 MiB the largest holder loses entries. That changes how the meta range applies a command, so it starts at cluster version 6. An entry is stored before its change, which is refused otherwise. A failure stores the entry again with its code, and the view shows one row for the two. The view reads from the meta range's leader, behind a command of its own, so it misses no entry.

**What lost.** A separate write before every definition failed `TestALargeChangeOfTheCatalogMayOutlastTheUsualDeadline`, so one that commits by itself carries its entry in the same command. Refusing changes past a user's share would stop a job that truncates every minute for 400 days. A file of pending entries on each node would keep deletions going without the meta range, but loses them with that disk.

**Tests.** `TestNoFloodPushesOutTheEntriesOfOthers`, `TestNothingChangesUnlessItsEntryIsStored`.

**Cost.** A `DELETE` or backfill of readings now needs a majority of the meta range, as definitions and truncations did already. A change makes as many writes to that range as before, and a failed one makes one more. Its snapshots can be 48 MiB larger. A node of 0.4.0 shows a failed change twice.
