# Transactions that meet

## The problem

[sql-writes.md](sql-writes.md) left two weak spots. We measured both with pgbench: four local nodes on a busy machine (load
average 55 to 60 on 32 cores), 32 clients on two of them, ten rows in six ranges, 5 s, one run each.

| Every client runs | Before | After |
| --- | --- | --- |
| `BEGIN`, two `UPDATE`s of random rows, `COMMIT` | 36 a second, and 6.7 failures with `40001` for each | 91 a second, and no failure |
| One `UPDATE` of the same two rows, in two ranges | 24 a second | 49 a second |

The totals were right in all four runs. The causes were worked out from the code, and not traced:

- A write is invisible for one lead. Any transaction that starts in those 75 ms reads the old row, and is sure to lose.
- Commits across ranges each leave an intent on one row, meet the other's, and abort each other.

## Running a transaction again

A transaction now keeps its statements. When `COMMIT` meets newer rows, it runs them again on those, and saves the result
if every row count and `RETURNING` value is the one that the client was told. Nothing waits for visibility in between.

The question was when that is right. We reasoned through three rules, and built the last:

1. *Always, with a fresh snapshot for the second run.* Right, but the snapshot shows the winner only a lead later. By then
   the row has a new winner.
2. *Always, with the newest rows laid over the old snapshot.* Wrong. A client that bumps a counter as a lock, and then reads
   another table, would get the lock without seeing what its last holder wrote.
3. *Only if the rows that it changes are all that it read.* Each statement inserts values, or names a row by its whole key
   and changes it. The commit checks exactly those rows, so the transaction is as if it had run alone at that moment.

A `SELECT` before the first write could be allowed, since PostgreSQL's default level lets the update that follows it
overwrite another. We kept `40001` there, because it is the safer answer to a client that computes a balance itself.

## Taking turns

A node's commits to the same rows now queue in the order of their arrival, so at most one contender comes from each node.

The queue had to be in the SQL layer. In the router, a commit would reach the front with rows that had gone stale, fail,
and join the back again. It also must not cover the commit wait, or a row would take 13 updates a second. So `Save`
returns a stamp, and the session waits for that after its turn.

A queue in front of a range with no majority would make its errors late, one after another. A turn that lasts 200 ms
therefore lets everyone behind it go. No answer depends on the queue.

## A long transaction

Each statement was shown all of its transaction's changes to the table, which is quadratic: 2,000 updates by key took
1.0 s, and 8,000 took 14.5 s. A statement that names its row is now shown only that row's, and 8,000 take 0.35 s.
Other statements still see them all.
