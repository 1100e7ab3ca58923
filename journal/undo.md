# Undo: a backup that follows, and a restore of a part

A mistaken `DELETE` of 42,001 orders could be undone only up to the last backup, and only by replacing the whole table.

## What is followed

| Option | Verdict |
| --- | --- |
| The follower gives each table the option `changes` | No. It would lock a new table under the migration that had just made it, show in definitions, and leave out rejected readings and frozen buckets |
| A new backup at each change of definitions | No. A table that is truncated every minute would leave the cluster with nothing but backups |
| Take a table back with the old values in its own feed | Not built. It needs no backup, but survives no `DROP`, and no loss of the cluster |
| **A cluster setting logs every table from its birth. A table whose log does not reach a moment is copied at that moment** | Chosen. One rule covers `TRUNCATE`, new tables, other columns, a longer retention, a recovery, a position in doubt and an absent follower |

Each moment is a whole manifest. Definitions, sequences, roll-ups and users therefore needed no log, and the file's compression removes the repeats.

### A wrong guess: a moment for each read of the logs

The follower first read all logs ten times a second, and each read was a moment. In the first run of `scripts/bench-undo`, on two overloaded cores, a large load left 6 s with no moment, just before the mistake.
A second connection now takes the moments, which read no table, and each change keeps its stamp. The next run had no gap, with loads two to four times as large. It also lets the logs be read four times a second.

Stamps could have been interpolated instead, and that would cover a follower's absence too. But nothing bounds the error, and a restore that is late by a few milliseconds has the mistake in it.

The same run showed that `restore --as` stopped the follower, since no backup can be taken beside a restore. A moment now lists such a table as closed.

## How it is replayed

| Option | Verdict |
| --- | --- |
| Restore the backup, and send the changes as SQL | No. Deletions, late readings and retentions would each be judged again, and a failure would leave half a replay |
| **Edit the backup's pages first: tombstones for what went, unsealed blocks for what came** | Chosen. No segment is touched, the restore itself is unchanged, and a change that does not fit its reading stops it before any write |

Changes are netted as a multiset, for rows by a digest of the whole row. So no key and no order are needed.

`BenchmarkReplay`, two runs on one core of a busy machine: 2.3 and 2.6 million readings a second, for 500,000 sensors. An hour of Veltra's would take 11 to 13 minutes. About 40% of that packs and unpacks runs that have only 16 readings for each sensor.
Plain numbers in the runs would save most of it for twice the temporary space, and nothing runs in parallel. Neither was tried. A `--where` with bounds on the time drops other readings before the sort, which gives 12 million a second.

## `--where`

Loading the table and deleting the rest would need room for all of its history, and meet the limit on a `DELETE`. So the cluster judges names once for each sensor and bounds once, and the pages are edited.
The condition is cut at its tokens and not deparsed, so the cluster sees the user's own text. Rows are judged in a table that is never committed, which works for every type.

`scripts/bench-undo --scale 0.1 --query-rate 100`, one run each. Three nodes, the load, the follower and the restore shared two cores.

| Seconds | `SENSORS=100 ORDERS=100000` | `SENSORS=400 ORDERS=200000` |
| --- | --- | --- |
| Restoring a day: 864,000 and 3,456,000 readings | 3.0 | 6.9 |
| Restoring a plant: 50,000 and 100,000 orders | 3.4 | 9.6 |
| Restoring by value, of twice as many readings | 4.2 | 5.8 |
| Putting the day back with `INSERT` | 6.7 | 28 |
| Restoring everything: 38 and 47 million readings | 24 | 22 |

The first column is from before the second connection, so it replayed less.

## Beside it

- A waiting `shoal.changes` could be refused after 3 s. A deadline for the shared read alone would not have helped, as the request had spent 1.35 s before it. The request now keeps its own, and returns its last empty read if the next is held up past its wait.
- `REFRESH` of 30,000 changed rows beside a busy schedule took over 20 s in six of nine tries, and the view's lag reached 17 s. A large one now leaves the commit to a schedule that is due: 4 to 16 s, where one alone took 2. At 10,000 rows both took 1 to 1.7 s.
