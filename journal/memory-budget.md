# One memory budget, and a reserve of disk

## The problem

The fixed caps added up to over 4 GiB on any machine, and much was under none: results, portals, parse trees, sensors. With new device names without end, all three nodes
died at 7.2 million sensors, with no refusal first. With full disks reads failed too, so nobody could free space.

## Count, or measure

| Option | Result |
| --- | --- |
| Count everything | Not built. Sensors, logs and copies have dozens of structures, and each one missed is a way to die |
| Only `GOMEMLIMIT` | It makes the collector work harder, and refuses nothing |
| Refuse all work while the heap is high | Not built. The heap is known only after a collection, and the small query would be refused with the large |
| Work reserves, caches report, and data is what a collection finds beyond those | Chosen |

Work that reserves too little shows up as data, and so leaves less for the next reservation. The error corrects itself, on the safe side.

A user may hold twice what then stays free, the dynamic threshold of shared-buffer switches. A fixed share would waste half the memory when one user is alone. I first exempted
reservations under 1 MiB, but a thousand stalled clients are a thousand such reservations, so they have a looser ratio instead.

Five idle cursors still kept their own user's sorts out. Expiring them all early would break honest cursors, so they go only while work is being refused.

## The default

Dividing the machine by the nodes on it fails at both ends. `shoal local --nodes 1000` would give each 100 MB, while a few of them hold all the data. And separately started nodes, or containers,
cannot count each other. So each takes what it holds plus half of what is free, again and again. That needs no count, and also allows for other programs.

## Refusing new sensors

| Option | Result |
| --- | --- |
| Refuse in apply | Replicas have different memory, and would disagree |
| The receiving node asks first | A second round for every write, and a node that goes through a hub does not know the range's voters |
| The leader refuses the whole command | One wrong name would stop a gateway's known sensors |
| The leader takes the new sensors out, by what gossip says of its voters | Chosen |

The reply is a 400, not a 503. Telegraf sends a batch again until it gets anything but a 5xx, so a 503 would block its queue for good.

With 2 GiB a node, names are refused from 3.7 million on, at 1.3 GiB resident. Under `ulimit -d 2097152` with no `--memory`, from 2.5 million. No node died in either.

Ten commits of 500,000 rows at once still took a node to 2.2 GiB. They had reserved their memory while there was little data, and their own intents then became data, up
to the mark. So a node is also full when data and work together pass what they share, and a full node refuses large changes of rows.

Idle sensors do not leave memory. One takes 270 to 520 bytes, of which its name and newest time would have to stay, so spilling the rest would put the refusal off about fourfold. For that, every reader and the
applier would need a path that reads the disk and can fail, and recovery would have to spill as it loads. I judged that not worth the risk.

## The disk

Stopping short of a full disk covers only what the node itself writes. For anything else there must be space that is already the node's, so it allocates files, and frees one when a write
finds no room. That lies under Pebble, the log and the clock alike, as a file system. It repeats writes and never a sync, because after a failed sync the kernel may have dropped the pages.

One full disk refuses nothing: its range has a majority without it, and refusing would turn one machine's fault into an outage.

On a 1.5 GB tmpfs that `cat /dev/zero` filled under three nodes, no read failed. The nodes drew 16 MB, and had it back a minute later, once their logs were cut.

## The rules in detail, as of 0.6.0

### Memory

`--memory 8GiB` sets a node's budget, which must be at least 256 MiB. Without it the budget is what the node holds, plus half of what its machine and
its cgroups have free beyond a tenth of their size. That is measured again every few seconds, so a node that is alone can grow to nearly
the whole machine, and nodes that share one need not know of each other. Under `ulimit -d` or `-v`, the budget is at most three quarters of what the limit leaves for data. Each thread's stack takes `ulimit -s` of either, and reserved addresses about 1.5 GiB of `-v`. The limit must leave room for the least budget.

Data, work and caches share 70% of the budget. The rest is room for the garbage collector, the program and the cache of Pebble, which stores the rows.

| Use | Is | Gets |
| --- | --- | --- |
| Data | Sensors, recent rows, read replicas and Raft logs | What it needs. It is measured after each collection |
| Work | Queries, results, statements with their plans and arguments, portals, cursors, long lines of `COPY`, unsaved changes, HTTP writes (*posts*), and queues for peers | What data leaves, and at least 15% |
| Caches | Blocks, indexes by time, and rows | What is left, and at least 2% |

Work reserves memory as it grows. The first 64 KiB of each reservation are free, so a small query is never refused. One user can hold at most twice what
then stays free, so the first gets two thirds, and some is always left for the next.
A message takes 4 times its size, and a statement 8 times more while it is parsed. So on a node of 1 GiB, one statement can have about 38 MiB. A long `INSERT ... VALUES` is parsed a row at a time.

### When a range takes no new sensors

- A sensor counts as known if its device is, and a neighbouring device has a sensor of that name.
- A known sensor whose newest readings were deleted needs a further layer. It gets the first, and counts as new if it needs another.
- Only the leader consults the budget. So replicas cannot disagree, and a node starts on its own data whatever `--memory` says.

### Disk

A full disk must still take small writes, for the cluster clock, elections and the deletions that make room. So each node allocates a reserve in its data folder:
64 MiB and a sixteenth of its data, up to 1 GiB and a sixteenth of the disk. Nodes with little data in a cluster of over 32 keep less. A write that finds no room frees a piece of it, and is tried again.
A sync is never skipped, and one that fails is never retried.

A disk is *full* when it has less than 5% or 1 GiB free, whichever is less, and from when it draws on its reserve until that is whole again.
Data that is still to be saved counts as written. A disk is also full while a compaction waits for room.
A node with a full disk keeps no read replicas. A device's readings of over 4 MiB in one request need seven times their size free, beyond a tenth of the disk or 2 GiB.
