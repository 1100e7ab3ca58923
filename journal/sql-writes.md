# Changing rows without locks

## The problem

A write is acknowledged about 75 ms after it arrives, and is invisible until then. So an `UPDATE` reads a snapshot that may
lack the row's newest version for a long time. With locks held until visibility, one row would take 13 updates a second,
and a Python dashboard's forgotten `BEGIN` could block writers. Failing with `40001` instead would surprise anyone who
sends a plain `UPDATE`, which never fails that way in PostgreSQL. (Both were reasoned, not built.)

## What we do

Every change is a compare-and-set on the row's newest version, and a conflict returns that version.

- **A statement that is a whole transaction** works its change out again from the returned row, and retries at once, without
  waiting for visibility. The second evaluation is the statement's own plan with the table's scan swapped for those rows, so
  subqueries, `FROM` and `RETURNING` need no second code path. `INSERT` reads nothing first: it assumes that its keys are free.
- **A longer transaction** keeps its writes in the session. It has already told the client its row counts, so a conflict
  at `COMMIT` is `40001`.

Measured with pgbench on three local nodes of a busy machine, 32 clients on two nodes, 4 s:

| Every client runs | Updates a second | Lost |
| --- | --- | --- |
| `SET n = n + 1` on one row | 299 | 0 of 1,199 |
| The same on two rows in two ranges | 16 | 0 of 86 |

The second is slow because a commit across ranges holds intents on both rows. [contention.md](contention.md) takes that up,
and the `40001` of longer transactions.

In the extended protocol, a statement is known to be a whole transaction only when `Sync` follows. The protocol layer
therefore looks one message ahead. Otherwise every driver's autocommit `UPDATE` would have been a "longer transaction".

## Definitions in a transaction

psycopg wraps `CREATE TABLE` and its first `INSERT`s in one transaction, so definitions have to roll back. The transaction
edits a private catalog and applies the edits again when it commits. We first meant to reserve table ids at once, like
sequence values. But a node that knows of the id and not yet of the table could take its rows for those of a dropped
table. So private tables get ids that no data has, and their writes are renumbered at the commit.

## How it was checked

`internal/sql/testdata/postgres` holds scripts with PostgreSQL 15's own rows, tags, error codes and error positions. We also
spliced those statements together at random, once, and ran the 53,882 that parsed on both systems, comparing results and
table contents. No answer differed, except for `LIMIT` without an order. Shoal refused 196 that PostgreSQL runs (rows used as
values), and accepted 29 that it refuses. In the samples that we read, those were mostly `pg_typeof` of an ungrouped
column, or syntax that is newer than PostgreSQL 15.

## CREATE TABLE AS of a million rows

It took 8.2, 8.9 and 8.2 s on three nodes with eight cores of their own, and 13 to 19 s on shared ones. The transaction hashed every row into its index three times: as it was added, and when the commit discarded and renumbered tables.
The index is now built when a row is first looked up, and a row with a hidden key needs no look-up. Replicas also size a row's buffers at once, and compare ids only as far as they differ. Together, in turn with the above: 5.2, 6.2 and 6.2 s. They were not timed apart.

The rest is a thousand `Prepare` commands in turn, each of which walks three B-trees for every row, and collection. Two in flight would hide some of that, but a range's other writes would wait behind both.
