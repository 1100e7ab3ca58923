# Work in proportion to the rows

## Lookups

A `SELECT` or `UPDATE` by the whole key read all the rows of its device: 0.3 to 1.5 s among 500,000. Pebble already had the
rows in key order, so only the planner was missing. The code that turns conditions on the device's names into spans now does
the same for row keys. The ranges only narrow the scan, and the filter above stays, so a range that is too wide cannot be wrong.

| Question | Choice |
| --- | --- |
| Cache or disk? | The cache if it is current, by binary search. Otherwise the disk. Building the cache first would make each lookup after a write read 8 MiB |
| When to cache again? | At first only after wide reads. But an as-of join reads a few rows for every reading, and would then have sought on disk for ever. Now seeks add up, and a table is cached once they have cost as much as reading it |
| Joins? | If one side is bounded by the statement itself, its keys are worked out first, as a subquery. There are no statistics to say when that pays otherwise |
| Values from an outer row? | Not used. An as-of join would seek for every reading, where it now scans a few cached rows (reasoned) |
| Backward? | Without a reverse merge of the disk and the unsaved layers. Each source says where its last n keys start, and the latest of those starts an ordinary forward scan |
| Size of a piece from disk | It was 8 MiB, which a `LIMIT 20` had to wait for. It now doubles from 2 KiB |

`go test -run '^$' -bench ByKey ./internal/sql`, among a million rows, on a busy machine and without a network:

| Statement | Small table | One device |
| --- | --- | --- |
| Lookup | 32 µs | 34 µs |
| Update | 46 µs | 63 µs |
| The next 20 | 57 µs | 155 µs |
| The 20 before | 80 µs | 153 µs |

A first version put that subquery inside a fragment that had no batch to read, and silently found no rows. A hand-written case caught it,
so random joins and subqueries are now compared with the same tables without keys (20,000 once, and 600 in the suite).

Through pgbench on three local nodes, a lookup took 0.40 ms.

## Pages

When one device overfilled a page, the next page ran the scan from its start and skipped what had been sent, which is quadratic.
A fragment that only filters and projects now goes on from its last key. That works because the page only ever ends just after
a whole push of the scan. Joins [came later](stalls.md#single-cases). Sorts still skip.

## Versions

A row's key held all its versions of the last 30 s, and each update copied them: 181 updates of a 500 KB row took 2 GB on each node.
A key for every version is the usual cure, but it makes every scan step over old versions, and changes every stored row.
Instead, older versions spill once they pass 1 KiB. What spills is an ordinary chain that ends with a deletion, in a hidden
table under the same device. So pruning, splits and snapshots needed no change. 800 such updates in 13 s now peak at 1.0 GB,
of which 400 MB is versions that snapshots may still read.

## The catalog

It was one JSON value, which every change decoded, encoded, logged and sent whole, and which was full at 5,150 tables. A larger limit alone
would have made each `CREATE` decode megabytes on every node. A change is now a patch. The whole is stored again once the
patches outweigh it, so a node's start stays bounded. The node that edits finds the patch by comparing catalogs, which
keeps statements from having to report what they touched.
