# Snapshots that last

## The problem

Replicas forget what lies behind a stamp after 30 s. So a `\copy` through `gzip -9`, or a backup whose disk stalled, failed with `72000`.

## Options

| Option | Verdict |
| --- | --- |
| Keep every stamp for an hour | Each replica remembers the stamp of each reading, at about 5 bytes. At 500,000 a second and three copies that is 27 GB (computed) |
| Each read renews its stamp at the replicas that serve it | An export goes through the ranges in order, so those that it has not reached would forget it |
| Gossip the oldest stamp in use | A node that is drained or restarted hears of it only after a while |
| **List it in the catalog** | Built. Every node already follows that, and a change had just become cheap |

A node lists only its oldest snapshot, once that is 10 s old, with a lease of two minutes in case it dies. So ordinary queries cost
nothing. The deleting of dropped tables and of expired readings waits for the same hold, or the export would silently lack them.

A hold costs the memory of the first option for as long as it lasts, and on every range, not only those that are read. That is why it ends
after an hour or five idle minutes, and why a node that is short of memory ignores it. An export then fails with an error, and no node does.
