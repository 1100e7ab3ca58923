# A migration was seen half done

Found by a model that tested 0.6.0 (D803, D814).

**How it showed.** Beside a transaction that changed a column's type and moved a row to another table, queries counted that row twice or not at all. A node that died in a migration's commit left the new column with its default in every row.

**Cause.** Rows commit in one step and definitions in the next, and a snapshot could fall between. New columns were stored a step before the rows, and never taken back.

**Fix.** The commit writes a receipt with its rows. A reader whose snapshot has a pending commit that redefines something it uses looks the receipt up at that snapshot. If it is there, the reader waits for the definitions, stores them itself after 0.2 s, and takes another snapshot. Refreshed views do the same.
New columns are stored as hidden, and stay so if the commit fails, like dropped ones. Their default meanwhile is the value of the older rows, as a literal.
The first version kept the migration's own default. A reviewer dropped that after adding a `NOT NULL` column, as Django does, and the failed commit left a table that took no row.

| Option | Verdict |
| --- | --- |
| Refuse such a commit | Every Django migration that changes a type also inserts its note |
| Wait for any pending commit | Queries would wait up to 15 s for a dead node, even if it had committed nothing |
| Ask for the verdict by a write that must fail, as sequences are read | Dashboards would abort the commit whose intent they met |
| Plan against the pending definitions | A third kind of catalog, which writes and caches would have to know |
| **A receipt that a query can read** | Chosen. It is one more row, at first from cluster version 8 and [now at every version](fixes-waited-for-finalizing-needlessly.md) |

The receipts first lay among the sequences' counters and the verdicts, whose keys are not their columns. From 128 rows a cached scan searches by the columns, and so missed them: a reviewer saw the bug again from a cluster's 64th migration. They now have a table of their own.

**Tests.** `TestAMigrationIsSeenWholeOrNotAtAllAtEveryStepOfItsCommit`, `TestAMigrationIsSeenWholeAfterManyOthers`, `TestAMigrationWhoseNodeDiedCanBeRunAgain`.

**Cost.** None unless a commit with rows and definitions is pending. The readers of its tables then make one more read, and cannot start on a guessed snapshot.

## Readers that the first fix missed

A model that tested the fix found two more (final-1, final-2).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A feed's waiting reader was never told of the `UPDATE` in `BEGIN; ADD COLUMN; UPDATE; COMMIT` (17 of 30 migrations; none on 0.6.0), and a waiting call's joins saw half of a migration | A wait, and each page of a `COPY` that follows, moved to a later snapshot without making it whole. New columns are now hidden until the last step, so the update looked like no change | Both make the snapshot whole. A page that was read at a partial one is dropped, and its position kept | `TestAFeedTellsOfTheValuesThatAMigrationGivesItsNewColumn`, `TestTheJoinsOfAWaitingCallSeeAMigrationWhole`, `TestTheJoinsOfACopyThatFollowsSeeAMigrationWhole` |
| At cluster version 7 any call could skip that update | There are no receipts yet | While a pending commit will show a hidden column, the feed keeps its position, and a call for the present rows gets `40001`. If that commit's node dies, this lasts until its lease has lapsed | The first of those |
| `to_regclass` missed the table of a migration whose rows it saw | Only the catalog's views counted as showing definitions | So does each stable function that needs the session | `TestAMigrationIsSeenWholeOrNotAtAllAtEveryStepOfItsCommit` |

Each costs a read of a receipt, and only while a commit of definitions is pending. Cursors keep their statement's snapshot, the refresher makes its own whole, and a backup reads in a transaction whose snapshot is whole.
