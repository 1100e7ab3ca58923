# Snapshots and definitions, as a client sees them

Clients ran transactions, cursors, `COPY`, `RENAME`, `DROP COLUMN` and `CREATE TABLE AS` beside writers on real nodes, of which one at a time was killed or paused. Folders were in memory, and the cores were shared.

## Under load

Writers sent numbered batches of rows and readings by `INSERT` and `COPY`, in transactions or alone, and made transfers. Every query, cursor, `COPY TO` and `CREATE TABLE AS` had to show each acknowledged batch, no refused one and no part of one. `REPEATABLE READ` had to give the same answers up to 4 s later.
Others renamed the tables back and forth, dropped and added a column, and rebuilt a table under `LOCK TABLE`.

| Run | Faults | Result |
| --- | --- | --- |
| Three nodes, 150 s. By my mistake all devices were in one range: `shoal.split('/p1')` takes that for a plant's name | 13 | Passed |
| Five nodes, three ranges, 200 s | 14 | Passed |
| Three nodes from here on, with splits, and a table that is renamed and replaced by its copy; 25 s | 0 | **Failed** five times, by the second bug below |
| After its first fix, 120 s | 19 | **Failed** three times: the fix had missed `COPY` in a transaction |
| After the whole fix, 120 s | 19 | Passed |
| With a table of readings and a column replaced too, 120 s | 20 | No write was lost, but 90 statements **failed** by the third bug |
| The same after its fix | 21 | Passed |

No snapshot ended with `72000`. `TestAnInterruptedMigrationIsWholeOrUndone` was written afterwards, and fails each step of random transactions' commits. It finds the third bug within 12 seeds, and nothing else in 1,000.

## Single cases

Cursors and `REPEATABLE READ` kept all their rows through `DROP COLUMN`, `DROP`, `TRUNCATE`, `RENAME` and `DELETE`, the kill of each other node, and 70 s of waiting. A paused node's lock ended after 12 s, and its commit then failed.
A `COPY` that a change of columns overtook put each value in its own column. Both of the worst bugs came from these cases, after the first two runs had passed.

| Bug | Cause | Fix |
| --- | --- | --- |
| **`CREATE TABLE IF NOT EXISTS ... AS` could commit an empty table**, and without those words said that a table existed which did not. That was a retry after its first node had died | The dead attempt's claim on the name made the statement's own new table count as locked. So it ran again, and found that table | Nobody locks a transaction's own new table. `TestCreateTableAsRunsOnceBesideAClaimOnItsName` |
| **An acknowledged write was missing from the table that it named.** Another session had renamed that table and replaced it with a copy, while a transaction, a `COPY` or a post was open | Writes go by a table's id, which a renaming keeps. PostgreSQL makes the renaming wait | A write is admitted only while its tables, and their columns, have the names that it used. A copied column lost values in the same way. `TestNoWriteFollows...` |
| A table had two columns of one name: for a moment, or for good if the commit then failed | A transaction replaced a column by its copy. Its commit adds new columns before it drops old ones | The new one has a numbered name in between. `TestAColumnThatReplacesAnotherNeverSharesItsName` |
| `ON CONFLICT DO UPDATE` corrected a reading with no entry in the audit log | | It is logged, but only ten times an hour for one name and host. A program that always upserts would otherwise push all other changes out, and wait for the meta range each time |
| The audit log had a message's commit before its last statement | | That statement is logged first |
| A table that `RENAME` or `LOCK TABLE` held was said to be dropped or truncated | | The message names all four |

`shoal.backfill` moved 200,000 rejected readings in under 0.8 s. With a `reorder_window` of 500 ms, 600 of 600 overlapping posts were saved, across a split.

`TestWritesThatQueueForARowAreAnsweredInTime` failed once, with a write that ended after 4.35 s. When a queued commit gives up at 4 s, that ends its turn, and those behind it could start without a look at their own time. How many did depended on the order in which goroutines woke. They now look. In 300 runs, seven writes had been saved after 4.05 s, and now none is. The test is unchanged.
