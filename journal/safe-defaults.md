# Names that were ignored, and tables that were open

Three things that a client says were ignored: its database, its `search_path` and its bucket. Each is how people keep a test apart from production, so each let a test
reach the real data. And a user who was limited to plants read every small table without a column `plant`, which a report with `plant AS site` defeats.
All four were documented. Nothing here was chosen by timing; the options were weighed by what they lose.

## The database

| Option | Verdict |
| --- | --- |
| Refuse on each node as soon as it runs 0.6.0 | A dashboard would work on some nodes and not on others, and no alias can be stored before finalizing |
| Refuse from finalizing on, with aliases | Chosen. Until then the audit log names who uses another name |
| Learn the names in use, as for buckets | A refused login loses nothing, and `staging` would be learnt too |

## search_path

No schema can be made, so a path is an order of at most four. It is parsed once by `SET` into a comparable value, whose zero is the default, and plans are cached by it.
Rewriting the syntax tree to qualify names was dropped, as it must repeat the binder's rules for `WITH`. A view is stored as text and read by the default path, so a view that would need
another path is refused. `"$user"` stands for nothing: a user called `shoal` would otherwise create tables in the schema `shoal`.
The script `search_path.txt` was recorded on PostgreSQL 15. Eight steps had its codes at other positions, and are in Shoal's own script.

## Buckets

| Status | Telegraf, `/write` | Telegraf, `/api/v2/write` | InfluxDB's Go client |
| --- | --- | --- | --- |
| 400, 404 | Keeps it only if the body is not JSON | Drops | Drops |
| 403 | The same | Keeps | Drops |
| 503, chosen | Keeps | Keeps | Keeps, within its limit of retries |

The Go client was run. Telegraf's columns are from its source and [the earlier runs](telegraf.md). The first test of the Go client failed, since its `Flush` gives a kept batch one try and then drops it.

The first name is one edit of the catalog, which decides again in the version that it changes, so a race has one winner. A known name costs a search of a short list in the catalog that the post already has.
One list holds both the first name and the admin's: with two, a first name `test` could not be taken back.

0.5.0 kept no record of names, and nothing new may be stored before finalizing. Notes in each node's memory would miss what went to nodes of 0.5.0, and go at a restart.
So an upgraded cluster lists all that it sees for a week. A sender that is silent for longer is refused, and keeps its lines.

## Grants

| Where they are kept | Verdict |
| --- | --- |
| With the user, by the table's name or id | `RENAME` changes one and `TRUNCATE` the other |
| With the table, by the user's name | Dropping a token is no part of a transaction, so a grant that commits beside it would wait for the next token of that name |
| With the table, by the user's id or the token's hash | Chosen. Renames, drops and transactions carry them with no further code, and a stale entry matches nobody |

Plans are shared by users. The binder's one function for scans lists each small table with the views above it, and the check that already follows a role through cursors, portals and
long results also asks the newest catalog about that list. Those who are not limited pay one comparison.

Finalizing grants to each limited reader, not to `PUBLIC`, so that users who are limited later start with nothing. Only past 20,000 grants, which could outgrow the catalog and so stop the upgrade, does it use `PUBLIC`.

## Deletions in the audit log

An entry before the change is a write to the meta range, and a user's oldest entries go at 8 MiB. So logging every `DELETE` would slow a program that deletes a row with each request, and push out its history.
Logging those without a whole key would do the same to `DELETE ... WHERE expires < now()`. The rule goes by rows: from 100 on, the entry is stored first. Smaller ones use the log of logins,
which is written in the background and keeps ten an hour for a name and host.
