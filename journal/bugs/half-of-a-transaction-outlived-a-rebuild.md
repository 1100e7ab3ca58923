# Half of a transaction outlived the rebuild of one of its tables

**Found by** a tester, a model that wrote none of the code.

**How it showed.** Clients moved amounts from one table to another, while a session rebuilt the first from a copy and a node was paused now and then.
The sum rose from 1000 to between 1003 and 1018 in 30 s. Some transfers had got `40003`, and kept their credit but not their debit.

**Cause.** A commit is checked against the catalog once, before it goes to its ranges. One that was checked before the rebuild became pending could land after the last digest, or after the drop.
Reading found a twin with no copy: a transaction that replaced one table and truncated another left a late commit's row in the second only, which no serial order gives.

**Fix.** Once it is pending, and before it holds any row, a commit [seals](../../docs/internals/routing.md) the tables of rows that it destroys, and settles the intents on them.
An earlier write is then visible to the digest, or is refused whole. A range that has freed the table's data still keeps to the seal.

**What was set aside.** A `TRUNCATE`'s fence ends with the rows' commit, and the writer that waited for it would land just then.
Checking the catalog again between a writer's intents and its decision would cost every commit of two tables a read of the clock, and those in one range a second round.

**Tests.** `txn` `TestATransactionThatARebuildOvertakesLeavesNothing` and `TestATransactionThatEmptiesTwoTablesInTwoWaysLeavesNoHalfOfAnother`, and `storage` `TestOnlyTheLatestSealOfATableStays`, fail without it.
`TestATableTakesWritesOnceItsRebuildHasFailed` guards the lifting, and `sim` `TestASealIsSoonRefusedWithoutAMajority` the refusal. The tester's sum stays 1000.

**Cost.** Such a commit takes a read of the clock, a round of each range's log for the first table and for [each 32 more](seals-were-laid-and-lifted-one-at-a-time.md), and a wait for the lead. It needs every range that can have the table's rows, and waits up to 500 ms for others' intents.
Its time is [counted as a `TRUNCATE`'s is](truncate-ran-out-of-time-between-distant-nodes.md), with the same late refusal between distant nodes.
If it fails, the next write of the table in each range takes a read of the clock and two rounds more. A seal is stored as a fence with a reserved id, so no format changes.

## A lone drop, which is still open

A drop with no read and no write of its own is one change of the catalog. It lays no seal, because it is the way to be rid of a table whose range is lost. What remains in the end is as if the write
had come first, but the write's other rows can appear after the drop (`TestNoRowsOfAWriteAppearAfterALoneDropOfOneOfItsTables`, expected to fail). Such a write is told `40003`.

Two fixes were built, and both were taken out. The figures are from single runs of three nodes on a busy machine, in which six writers inserted into two tables and a session dropped one.

| Attempt | What it mended | What it broke |
| --- | --- | --- |
| Doom the table in one change, seal it for up to 700 ms, and drop it in a second | No row was late in 38 rounds, against 23 of 56 | With 100 ms of delay no drop succeeded. Of concurrent transactions that dropped and created one table, 66% got `40001`, against 38% |
| Drop it, and then try to seal it for up to 700 ms before answering | The dropping session saw no late row in 46 rounds, against 15 of 58. Others still did, in 1 | A tester found that with a range lost, a script waited 700 ms for each drop, and was refused after 12.5 s instead of 5.1. Three drops in a message got `40003` on healthy links of 30 ms in 5 of 15 tries |
