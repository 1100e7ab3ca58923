# Constraints and indexes

## The problem

Django, Alembic, TypeORM, Prisma and pandas all stopped at their first migration, and `work_orders` took a duplicate id, an unknown device and a misspelt status.
A commit in Shoal checks only the rows that it writes, and an open transaction holds nothing. So a rule that spans rows must be turned into a conflict over one row.

## Where entries lie

| Option | Why not, or why |
| --- | --- |
| Beside their rows, in each device | Writes stay in one range, but a look-up asks every range, and uniqueness cannot be decided in one place |
| In the range of the small tables | One range for ten million entries, which cannot be split |
| In order of their values, as devices | Serves ranges and `ORDER BY`. But a replica keeps each device's name in memory, and rising ids all write to one range |
| **By a digest of the values, on 256 made-up devices** | Chosen. Storage, splits, moves and commits need no change, and a key has a fixed size. It serves only equality on all columns |

## How the planner uses them

A join with the entries would have taught the optimizer, the limits to plants and the overlay of a transaction's writes about a new kind of table.
Instead each scan that an index can serve gains `key = ANY ($n)` for the columns of its primary key, and the index fills those parameters before the query runs.
The query keeps its own conditions, so the keys need only be a superset. With no statistics, the choice is made on each run: past 1,000 entries the plain plan runs.

## Foreign keys

| Option | Why not, or why |
| --- | --- |
| The child's commit writes its parent's row again | Every child fails a concurrent change of the parent's other columns, and shows in its ledger |
| A counter of children | Children of one parent conflict with each other |
| A guard row that the first child makes | The parent's deletion cannot conflict with a row that is not there yet: a deletion leaves no stamp that replicas agree on |
| **The child writes the parent's index entry again, and expects only its value** | Chosen. The deletion expects the entry's stamp, so it alone notices. A parent therefore gets a nameless index on its primary key |

Commits of one parent's children still take turns at that entry.

## Building beside writes

Writers keep an index from the moment that it is `Building`. The hard case is an entry made from an old snapshot, whose row is deleted before it is stored.
Tombstones for deleted entries lose the second of two rows with one unique value. A second pass that removes stale entries leaves a window of false `23505`.
Reading the rows again while the entries are held does not work, since a rival's commit may not be visible yet. So each batch commits its entries with its rows, unchanged. That writes the table once more, and is plainly right.

## Wrong guesses

- A plain `INSERT` was to rely on its commit's conflict, as it does without rules. But a conflict need not show every row, and one that showed only an entry started the statement again without end. It now reads its keys first.
- A list of children's names in the parent was not enough. A second key from the same child left the parent unchanged, and so unlocked. The parent now repeats each key.
- Any conflict over an entry was to fail the transaction. Then an index on a counter turned `SET n = n + 1` from always succeeding to `40001`. Entries that only follow their rows are now worked out again with them.

## FOR UPDATE and advisory locks

Real row locks would need leases at the leaders, and a way to end deadlocks. `FOR UPDATE` instead adds its rows to the transaction's writes, which is as safe, and makes nobody wait.
An advisory lock is a pending entry in the catalog with one subject, so it has the leases and the clearing of a table's lock for free, and their cost.

## jsonb

A value is its text as PostgreSQL prints it, and each operator decodes that. `1.0` equals `1`, so grouping and sorting go by a key, through the hook that `char(n)` already had.

## Figures

Two million orders lay in 26 ranges and their index in four, on three nodes that shared three cores of a very busy machine. `pgbench` asked for random ids, 300 a second.

| What | Result |
| --- | --- |
| An order by id, with no index | A median of 256 ms, from one client |
| With `UNIQUE (id)` | Two ranges. Medians of 1.1 to 1.2 ms, and p99 of 28, 43 and 74 ms |
| The same later, with the machine twice as busy, in turn with reads by the whole primary key | p99 of 48, 74 and 237 ms, against 36, 44 and 321 ms. So the tail is not shown to be the index's, and a p99 of 10 ms is not shown either |
| Building it | 169 and 190 s, against about 50 s for inserting the rows. Updates went on at 30 a second from two clients, and none failed |

A batch of the build touches every range of the index. Sorting batches by digest would not help, since each must also have its rows' ranges.
