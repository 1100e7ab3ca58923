# DROP and TRUNCATE: a lock and a barrier

## The problem

Ranges know nothing of the catalog, so a write that one catalog admitted can land after a later one has dropped its table. Release 0.3.0 met each
way in which that loses a write with a mechanism of its own: fences, seals, digests of tables that had been read, closed tables, a second look at
discarded changes, and a check after every write. That was about 1,200 lines, and six known issues. One was that beside a single inserter, 0 of 10
transactions with a `TRUNCATE` committed.

Two things were wanted at once. A row that is acknowledged between another's `TRUNCATE` and its `COMMIT` must survive, or one side must fail. And a
reload must get through beside a busy writer.

## Options

Only the last was built. The others fell to a counterexample.

| Option | Why not |
| --- | --- |
| A new id at `COMMIT`, behind a barrier | It destroys the rows that were acknowledged in between |
| The same, and fail if the table was written since the statement | The reload starves, as before |
| `TRUNCATE` as a `DELETE` at the statement's snapshot | Passes an inserter, but starves beside a writer that updates. Two reloads of a table with no key add up. It needs memory for every row, and cannot serve readings |
| Carry the later rows over to the new id | They collide with the reloaded keys, and an `UPDATE` of a row that is gone has no meaning |
| **Lock at the statement, as PostgreSQL does** | Chosen. If the reload must win and no acknowledged row may be lost, the writer has to wait |

The lock is the entry that a pending commit already had in the catalog, made earlier and renewed every 2.5 s. That also replaced a lease that grew with
the commit's size. The barrier is one number in each range. Nobody lifts it, so it needs no owner, deadline or record. A writer that it refuses reads the catalog
again, which costs a writer of any other table one round trip.

What it costs: an open transaction can now hold writers up, a node that dies leaves its lock for up to 15 s, and a `DROP` needs the table's ranges.
A lone `TRUNCATE` of readings takes no lock and asks no range, so it still frees a full disk.

## What was kept, and what is refused

- The first plan refused to drop any table that the transaction had read or written. That breaks `read_sql` followed by `to_sql(if_exists='replace')`
  on one connection, and a Django migration that copies a model and deletes it. Under `READ COMMITTED` a read needs nothing: 0.3.0 and PostgreSQL
  both lose a write between the copy and the `DROP`. Only `REPEATABLE READ` promised more, and that is refused with `25001`.
  `shoal restore` relied on it, to drop only empty tables. So that it and users have a safe way, `LOCK TABLE` takes the same lock.
  A review found that the refusal was skipped if the table was locked already, under a savepoint.
- Changes to a table before its drop are committed as rewrites of the old values. The ordinary check of versions then does what 124 lines did, and also
  catches `SET n = n`.
- A new id appears after the commit's rows. So "archive, then truncate" would show each row twice for a moment. Where other tables' rows change, the old
  rows are therefore deleted with them. Under the lock that needs one read, and no fence.
- Readings pass the barrier, since they are atomic with nothing, and it would cost every post a field. They are checked once they are visible. So a commit cannot tell its own
  readings from others', and one that locks only their rejected readings is refused.
- Wrong guess: that an old `Fence` could be applied as nothing. One replica may have refused a `Commit` behind it before the upgrade, and another would
  then accept that entry. So storage keeps the old rule for old logs, and likewise `Insert`, which 0.1.0 sent.

## A COMMIT that failed and had saved

`COMMIT` answered `23000` for a late reading after it had committed the rows, so a retry counted twice. Refusing before the rows is impossible: lateness
shows only as readings are saved. `40003` would have programs send the same late reading for ever. So a commit that saved anything succeeds with a
warning, and the error stays where nothing was saved. A statement by itself keeps its error, which says what was saved, and is safe to send again.

## A retried DROP that was refused late

`shoal torture` saw refusals after 2.03 and 2.33 s. The log of the second showed 1.2 s of waiting for a lock. On a simulated clock, three causes showed, each with a test in `locks_deadline_test.go`.

| Cause | Before | Now |
| --- | --- | --- |
| A definition waited up to 4 s for a lock, and an outage could begin at any time in those | `53000` after 2.3 s, for an outage from 1.9 s | It waits until its request is 1 s old |
| Each look at a lock wiped out the request's waits, even a whole outage | A write that met two outages was refused after 2.2 s | A look that was held up for 400 ms stays charged |
| A failed attempt tried to give up its lock once a second | The retry waited 0.8 s after the outage | Every 100 ms |

Not chosen: to keep the 4 s and call a late refusal `40001`, as a contest for rows does. The client would wait as long as before, and a late `40003` has no other name.
The price is that a reload gets `40001` behind another that takes over 1 s. Writes at first kept their 4 s, so that a reload would not fail them, and the promise had an exception for that.
The independent check then saw an `INSERT` refused after 2.92 s, by its logs behind the lock of a `DROP` that a partition had ended. Writes now wait until they are 1.4 s old, and the exception is gone. Beside a longer reload they must be retried.
The case of `TestAWriteBehindALockHasOneDeadlineForAllItsOutages` that outwaited a lock of 3 s now has one of 1.3 s.

## Tests that went

| Test | Now |
| --- | --- |
| `closed_test.go`, but for `TestATransactionNeverLosesSightOfItsOwnWrites`; `TestATableThatWasCopiedIsNotDestroyedWithLaterWrites`, `TestTruncationDestroysNoRowThatItsTransactionCouldNotCopy`, `TestTruncationOfATableThatWasCopiedUndoesNoDeletion`, `TestACorrectionKeepsATableThatWasCopiedFromBeingTruncated`, `TestFreeingExpiredReadingsHidesNoWriteToATableThatWasCopied`, `TestATableThatWasNotReadIsEmptiedBesideItsWriters`, the two `TestRowThatArrives...` | They wrote to a table between its removal and the commit. `TestNoWriteIsAcknowledgedBetweenARemovalAndItsCommit`, `TestAWriteThatWaitedForATruncationOutlivesIt`, `TestReadingsWaitForATruncation`, `TestARepeatableReadDestroysNoTableThatItHasRead`, `TestATransactionWhoseLockHasLapsedDestroysNothing` |
| `TestCommitThatADropOvertakesIsNoSuccess`, `TestRowsWhoseTableGoesBeforeTheyAreVisibleAreNotAcknowledged` | No drop overtakes a commit. `TestNoRowsOfAWriteAppearAfterALoneDropOfOneOfItsTables` was a known issue, and passes |
| `TestATruncationInATransactionGetsPastABusyWriter`, a known issue | `TestReloadsGetPastBusyWritersAndLoseNoLaterRow`, on real nodes |
| The two tests of how discarded changes were read; those of fences and seals in `router/txn` and the simulation; `TestAFenceMeetsOthersIntentsOnItsTable` | Their mechanisms are gone. `TestBarriers` takes the place of `TestFences`, with the same seeds and faults. The tests of time limits stay, with the same limits |
| `TestARestoreDestroysNoWriteThatFollowsItsCheck` | It now writes after each of the two checks |
| Three clashes in `TestDefinitionsThatClashAreAConflict`, and the model of interleaved sessions | The other session now waits. The model also demands that no write to a locked table commits |

## The rules in detail, as of 0.6.0

### DROP and TRUNCATE

1. The statement locks the table in the catalog, under a lease of 10 s that its node renews.
2. Earlier commits may still be on their way, each with its version of the catalog. So a `Barrier` raises the lowest version that the table's ranges accept. A commit that is refused reads the catalog again.
3. The statement waits until the table's intents are settled.

Readings pass the barrier, but are not acknowledged if their table is locked by the time that they are visible.

#### Indexes and foreign keys

An index's entries are rows of a hidden table, which `sql/rules` adds to the same commit. Two rows with one unique value therefore conflict over one entry.
A commit that gives a row a parent writes the parent's entry again, and expects only its value. One that deletes the parent expects the entry's stamp too, and so fails if a child has come since it looked.
A change of rules takes the lock and the barrier above. An index is then filled in batches, each committed with its rows as they are.

#### Contended rows

Commits take a busy row oldest first, and a request keeps its age through all its attempts. A small write that has met a rival and tried for 100 ms joins a queue for each of its rows, as does a large one after three conflicts,
and the leader turns younger commits away. The queues are only in the leader's memory, and no outcome depends on them.

A commit that meets a younger one's intent aborts it, unless that is [pending](../docs/internals/routing.md#interrupted-commits) or has committed. Otherwise it waits up to 500 ms, and then settles the other.
