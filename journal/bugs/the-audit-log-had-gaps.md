# The audit log had gaps

Found by a model that tested 0.6.0 (K832).

| How it showed | Fix | Test |
| --- | --- | --- |
| A small `UPDATE` or an upsert of rows left no entry | Each is a routine change now. Its entry has the statement's shape, since values in a log of 400 days would outlast their deletion | `TestTheAuditLogHasOrCountsEveryUpdateAndDelete` |
| Past ten an hour, changes left no trace, and ten harmless ones hid any other | The ten are for each table, and apart for large updates. The rest are counted by user and table, and the counts are sent every five minutes and when the node stops | The same |
| A flood of a user's own statements pushed out their earlier ones | From cluster version 8 an entry names its tables. Room is taken from the entries that have the most newer ones of their action and table, so a flood costs only its own like. An entry with several tables counts by the rarest | `TestAUsersFloodPushesOutNothingOfAnotherKindOrTable` |
| Backups left the log out | Each has it as a CSV file, which pruning deletes with it. It is not in the manifest, so that damage to it cannot stop a restore, and 0.6.0 still reads the backup | `TestABackupHasTheAuditLogUntilItIsPruned` |

`TestTheAuditLogHasAnUpdateOfManyRows` pinned the absence of small updates, and the first test replaces it.

**What is left.** The log lives in the meta range, so it is bounded, and a writer's statements are not. It must then drop entries or refuse statements, and refusing would stop a program that only truncates a staging table every second, within a day. So a flood on the very same table still leaves only a count: `TestAUsersFloodPushesOutNothingOfItsOwnKindAndTable` is expected to fail.
An entry for each small change would add a commit of the meta range to each, and make every plant's writes depend on that range. Moving the log to a table of its own would lift the bound, and was not tried.

**Cost.** Each `UPDATE` takes one more lock of its node and two lookups. Single-row updates ran at 9,200 to 10,100 a second on a shared machine, and at 8,400 to 10,400 in the build from before this and other fixes. A backup reads and stores the whole log, which can have 64 MiB.
