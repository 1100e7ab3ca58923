# Default ids

## The problem

Django, Knex, Sequelize and SQLAlchemy all give a table a `serial` or identity key unless told otherwise, so none could create its first table.
Their users also take it that a later row has a higher id: `last()` sorts by it.

## Options

| Where values come from | Verdict |
| --- | --- |
| Time and node number | Needs no coordination, but does not fit `serial`'s 32 bits, nor a JavaScript number (reasoned) |
| A block for each node, from the catalog | Ids fall as a pool's connections go to different nodes, and jump at each restart (reasoned) |
| **A counter row, changed by compare-and-set** | Built |

A write is normally acknowledged only once it is visible, a lead later. No query reads the counter, and a conflict returns its
newest value, so taking a value skips that wait. Sessions of one node that wait together share one change. A statement does not
know how many rows it will have, unless it lists them, so it takes 1, 2, 4 and so on, and gives the rest back if nobody has taken later ones.

With 48 pgbench clients on three local nodes, one row a statement, that gave 2,580 inserts a second and no gap in 7,377 ids.

A sequence's id is random, and not from the catalog's counter, because a migration creates a table and fills it in one transaction,
before the table has its real id. The counter of a dropped table stays, at some tens of bytes.

The expected output of `testdata/postgres/sequences.txt` is PostgreSQL 15's. Running the real Knex found what that had missed: its
`truncate()` sends `RESTART IDENTITY`, which had been ignored.
