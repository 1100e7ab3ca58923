# Access: a role for gateways, limits to plants, and an audit log

In 0.3.0 a gateway's user could truncate the work orders with no trace, and a contractor read every plant.

## Roles are sets

The three roles were a ladder, compared with `<`. `ingest` may write and may not read, so it is on no rung. Giving it the number 4 would have made it an admin
wherever a comparison was missed, and a flag on `write` would have failed open too. A role is now a set of rights in memory, and keeps its old number in the catalog.
A statement collects what it needs, and the existing checks at commits and fetches then cover the new role.

"Needs every plant" is one more such right, which nobody who is limited has. So a new view of `shoal` is refused to them until it is listed as naming no plant.

## Where a limit is applied

| Option | Against it |
| --- | --- |
| A predicate on each scan, as a row policy | A plan for each user, and a pushed-down cast can fail on a hidden row and quote it |
| **Narrowing the spans of each read** | It cannot filter a small table, so one with a column `plant` is refused |

Replicas never see a key outside the spans, so no summary, join or error can show one. Others pay one comparison with nil for each read, and one look-up for each statement.

A query that names only other plants gets `42501`, since an empty answer would look like a silent plant. Refusing any mention of another plant was the first plan.
That breaks a view over two plants, and a subquery whose plant comes from a row, so those are filtered.
Errors of outages name a range by its keys, which may be a neighbour's. A limited user gets their code, with a fixed text.

## The audit log

A hidden table of text readings would scale and expire by itself. But every list of tables, the backup and the sweeps would have to know it, and a login would depend on some range.
The log is in the meta range, as the events are. Logins and denials have their own bound, and repeats are dropped at the node, so that they cannot push out a change.

An entry is written after its statement, and before the reply. So an acknowledged change is in the log unless the meta range took over 250 ms and the node then died.
A node that dies between a commit and its entry leaves none. A writer can push out old changes by truncating thousands of times; the node's own log has those too.

## The rules in detail, as of 0.6.0

### Connections

A node takes up to 10,000 SQL sessions. Connections that have not logged in yet have separate, bounded places, so they cannot use up
files or memory, or end a session.

| Port | Places before login: the least of 4,096 and these | Clients that have logged in |
| --- | --- | --- |
| SQL | A 16th of the limit on open files; one for each 512 KiB of the budget | 10,000. Further logins get `53300` |
| HTTP | A 32nd; one for each 2 MiB, but at least 256 | 10,000, and one for each 512 KiB of the budget. Further requests are served, and their connections then closed |
| Peer | A 32nd; one for each 8 MiB, but at least 256 | Any number |

When those places are full, a new connection replaces one that is over 10 s old, or else waits while logins are moving. If they are silent or keep failing,
it replaces the oldest from the busiest address, once that has had 2 s. That time shrinks to 50 ms, so during a flood a slow client may have to connect again.

Part of the limit on open files is kept for storage and peers. A limit of 1,024 allows 392 SQL sessions, and 20,000 allows all 10,000. The systemd unit sets 65,536.
