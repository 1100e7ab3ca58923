# Catching up: a voter that lacks history commits nothing

> **Partly replaced.** History now lies in [segments](segments.md), which a learner [fetches before it votes](history-on-voters.md). Pulls remain only for the folders of 0.3.0 and earlier, until they are [migrated](one-migration.md).

## The problem

A snapshot leaves out archived readings, and its receiver pulls them afterwards. Meanwhile it used to count like any
voter. So with voters A, B and C:

1. C falls behind, takes a snapshot, and starts to pull.
2. B is cut off. A and C commit more than the log keeps.
3. B returns and takes a snapshot, which replaces its recent readings.
4. A loses its disk. Some readings were then on no other.

I reproduced that in the simulation and on real storage before changing anything. Both ended with two voters that each
waited for the other's history. Three earlier rules had only narrowed the window: a split waited for a complete majority, a
voter got no snapshot while another was pulling, and only a complete replica sent one.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Pull history first, and install the snapshot after it | The plan that I started with. The voter takes no entries during the pull, so a long pull ends with the need for another snapshot. It serves no reads meanwhile, and the store would need a second, staged kind of history |
| Demote the voter to a learner, as for an old disk | It reuses a path, but leaves two voters. Losing either then needs an operator, where now the other sends a snapshot with no leader |
| Install, and stay silent until complete | Raft stops sending to a silent member, so this has the first option's loop. And the range may need its vote to elect the one that holds the history |
| Install, follow the log, and acknowledge only what is committed already | Chosen |

The damage is done in step 2, not in step 3. A replica needs a snapshot only for entries that were committed without it. If
every commit takes a majority of *complete* replicas, whoever needs a snapshot holds nothing that the range depends on.
Acknowledging up to the commit index cannot advance it, yet it opens Raft's window, so the library needs no change. The rule
does not depend on a member's role, which also settles a learner that is promoted while a snapshot is on its way.

It made the waits before a split and before a snapshot needless, and they are gone. "Only a complete replica sends a
snapshot" stays, for when several disks are damaged.

## What I got wrong

**I assumed that the history is always there to be pulled.** It is, but perhaps in a log whose owner does not know that it is
committed. B can be elected, hold the snapshot's last entry unapplied, and so refuse C's request. It cannot commit without C,
nor C count without B. The same happens the other way round, when C leads and B has applied a split that C has not. 30,000
seeds missed this, because the model served any reading that it had. I found it by reading, and made the model as strict as
real storage: it then failed 10 seeds in 20,000, against one, for another reason, with the fix. A refused pull now exchanges the two replicas' states, which prove their
commits (2626192).

**I first meant to keep an incomplete voter from campaigning.** It can have the longest log, and then nobody is elected. It
leads, limits its own acknowledgement like any other, and gives the rest once it is complete.

**A merge joins two replicas, but only the left one acknowledges.** If the frozen right one took a snapshot at that moment, a
node would count with part of its history missing. It now takes none unless the merge is known to be aborted (f525e33). No
seed reached this.

## The price, and how it is kept low

A range is one replica short until the pull ends. A pull used to compare every key of the range with the peer's, which did not
matter while the voter counted. Now the store compares the snapshot with what it replaces, in memory, and asks only from the
first block that it can lack.

| 300 sensors with 3 days of history, after half an hour away | Pull | For 1.2 million sensors and 30 days (arithmetic) |
| --- | --- | --- |
| Compare every key | 80 and 95 ms | About an hour |
| From the first block that can be missing | 4 and 6 ms | About 20 s |

The files were in memory, on a shared machine. There is one such time for a whole range, so a single new sensor with archived
blocks, or a missed split, brings back the full comparison for that range. A time for each sensor would cure the first, at the cost of a
want that lists them. Voters also pull before learners, a pull leaves a source as soon as that is suspected, and a node is not
`/ready` while one of its voters lacks history, so that a rolling restart waits for it.

## The rules in detail, as of 0.6.0

### Catching up

| A member that is behind by | Gets |
| --- | --- |
| Entries that the leader still has in memory (5% of the node's memory, up to 192 MiB) | Those entries |
| More, or that has no data | A snapshot of rows and recent readings, of at most 4 ranges at a time on a node. It then answers reads of recent windows |
| [Segments](../docs/internals/storage.md#segments) | The files that it lacks, at `shoal.repair_rate`. A learner becomes a voter only once it has them all |
| [History of earlier releases](../docs/operate/upgrading.md#stopping-all-nodes) | The blocks that it lacks, from a peer, at 48 MiB/s a node. Voters pull before learners, and a learner becomes a voter only once it has them all |

A node applies the backlogs of two ranges at a time, or one for every four cores, and meanwhile reads those ranges elsewhere.
The timeouts of a transfer grow with its slowest pieces, so a thin link only costs time.

A voter that lacks such history follows the log, answers recent reads and votes, but **helps to commit
nothing**. So the newest committed entry is always on a
majority that holds everything, and the loss of any one disk loses nothing. The price is that the range is one
replica short until the pull ends. If a second voter is down meanwhile, the range refuses. Its node is not `/ready`.
