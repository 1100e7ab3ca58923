# Half of a transaction outlived the rebuild of one of its tables

**Found by** a tester, a model that wrote none of the code.

**How it showed.** Clients moved amounts from one table to another, while a session rebuilt the first from a copy and a node was paused now and then.
The sum rose from 1000 to between 1003 and 1018 in 30 s. Some transfers had got `40003`, and kept their credit but not their debit.

**Cause.** A commit is checked against the catalog once, before it goes to its ranges. One that was checked before the rebuild became pending could land after the last digest, or after the drop.
Reading found a twin with no copy: a transaction that replaced one table and truncated another left a late commit's row in the second only, which no serial order gives.

**Fix.** Once it is pending, and before it holds any row, a commit [seals](../../docs/routing.md) the tables of rows that it destroys, and settles the intents on them.
An earlier write is then visible to the digest, or is refused whole. A range that has freed the table's data still keeps to the seal.

**What was set aside.** A `TRUNCATE`'s fence ends with the rows' commit, and the writer that waited for it would land just then.
Checking the catalog again between a writer's intents and its decision would cost every commit of two tables a read of the clock, and those in one range a second round.

**Tests.** `txn` `TestATransactionThatARebuildOvertakesLeavesNothing` and `TestATransactionThatEmptiesTwoTablesInTwoWaysLeavesNoHalfOfAnother`, and `storage` `TestOnlyTheLatestSealOfATableStays`, fail without it.
`TestATableTakesWritesOnceItsRebuildHasFailed` guards the lifting, and `sim` `TestASealIsSoonRefusedWithoutAMajority` the refusal. The tester's sum stays 1000.

**Cost.** Such a commit takes a read of the clock, a round of each range's log for the first table and for [each 32 more](seals-were-laid-and-lifted-one-at-a-time.md), and a wait for the lead. It needs every range that can have the table's rows, and waits up to 500 ms for others' intents.
Its time is [counted as a `TRUNCATE`'s is](truncate-ran-out-of-time-between-distant-nodes.md), with the same late refusal between distant nodes.
If it fails, the next write of the table in each range takes a read of the clock and two rounds more. A seal is stored as a fence with a reserved id, so no format changes.

## A lone drop

A drop with no read and no write of its own is one change of the catalog, and is the way to be rid of a table whose range is lost. It laid no seal, so a write's rows of other tables could appear after it.
The figures are from single runs of three nodes on a busy machine. In each round six writers inserted into two tables through a node with 15 ms of delay, and a session dropped one of the tables.

**What failed.** The first attempt doomed the table by its id in one change of the catalog, claiming no name, sealed it for up to 700 ms, and dropped it in a second change.
No row was late in 38 rounds, against 23 of 56 before, and a table with a lost range was dropped in 0.72 s. But it brought new refusals, and was taken out:

- With 100 ms of delay on every link, one change takes 1.6 to 1.8 s. No drop succeeded any more, from any of the three nodes.
- Of concurrent transactions that each dropped and created one table, 66% got `40001`, against 38%, because the time in which they can clash grew.

**Fix.** The drop stays one change, and seals the table after it, before it answers. It ignores a seal that fails or takes long. Rows appeared after its answer in 0 of 46 rounds, against 15 of 58.
Those concurrent transactions got `40001` as often as before (29% against 30%), distant drops succeed as before, and refusals in an outage came within 1.87 s.
`TestNoRowsOfAWriteAppearAfterALoneDropOfOneOfItsTables` fails without it, and `sql` `TestALoneDropSucceedsWithoutARangeThatIsLost` guards the limit.

**What is left.** Another session can see the drop before the seal is laid, and then a late row: in 1 of those 46 rounds, against 13 of 58. So can any session if the seal runs out of time
(`TestNoRowsOfAWriteAppearAfterALoneDropWhoseSealIsLate`, expected to fail). What remains in the end is as if the write had come first.

**Cost.** The median drop in those rounds took 92 ms instead of 47, and one with a lost range takes 0.72 s. Every lone definition copies the catalog once more.
