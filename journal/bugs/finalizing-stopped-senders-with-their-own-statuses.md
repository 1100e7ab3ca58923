# Finalizing stopped senders with statuses of their own

**Found by** a model that reviewed [the fix before](values-were-parted-from-their-statuses.md).

**How it showed.** Three nodes of 0.6.0 took posts with 34 spellings of a status, and were upgraded one at a time. From `shoal upgrade finalize` on, 14 of them had their readings set aside, among them `1`, `100`, `valid`, `online` and a grade `A`.
Finalizing gave no warning, and `good_statuses` could not be set before it. A restored backup of 0.6.0 did the same. Telegraf drops a batch after a 400, and `shoal mqtt` acknowledges it, so only the rejected readings had them.

**Cause.** The new rule held for tables whose senders were written for 0.6.0's, by which any unknown status is good.

**Fix.** Finalizing gives each table of readings `good_statuses = '*'` in the same commit, and says so in a warning. A restore does the same for a backup from before version 8. Tables that are made later are strict.

| Option | Verdict |
| --- | --- |
| Take the option before finalizing | 0.6.0 decodes the catalog strictly, and an operator who misses the step still loses sight of a plant |
| List the statuses that a table holds | It reads all of the table's texts, lists the bad words with the good, and misses tomorrow's grade |
| **Keep the old rule for old tables** | Chosen |

**Cost.** An upgraded table saves a value beside `Ungültig`, as 0.6.0 did, until its operator lists the good statuses or resets the option.

**Tests.** `TestFinalizingStopsNoSenderWhoseStatusNoRuleKnows`, `TestOnlyAnEarlierBackupsTablesTakeAnyStatusForGood`.
