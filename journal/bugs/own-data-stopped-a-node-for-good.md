# A node that its own data had filled never came back

**How it showed.** One of three nodes had a smaller disk. Writes went on, since it was a minority, until it had used up its reserve and stopped.
The table was then dropped, and the other disks emptied. The third stayed full, and waited for room that only its own replicas could make.

**Cause.** Every deletion reaches a replica through its log, behind the data that did not fit, and applying it takes room too.

**Fix.** Deleting files takes no room. A node that is stopped by a full disk, or cannot start on one, asks the other nodes about every range. It deletes its log and its store, and is
rebuilt like any disk that forgot, when all of this holds:

- The ranges that still list it would fit in what that frees, by the rule for new replicas. So a disk that another program has filled, or whose data is still wanted, keeps its copy.
- Each range has a majority of other voters, and at least two, that are whole and have applied the log that their leader had a second earlier. The node had stopped by then, so that log has all that it ever helped to commit.
- None of its replicas has diverged, no other voter still wants to compare old blocks with it, and it has no `data/uncompared`. Those may be last copies.

**Options.**

| Option | Why not |
| --- | --- |
| Refuse writes while any voter is full | It is the least code, but one disk then stops the ingest of every range on it |
| A full voter takes no more entries, and deletes by the catalog | `DELETE` is only in the log. Entries, snapshots, history and leadership would each need a new state, and a node that is already at 100% gains nothing |
| The leader drops a full voter | Equal disks fill one after another, so the usual full cluster would give up a copy of everything. A fast stream also outruns it |
| A second reserve, used only to start | A start replays the log and Pebble's, so no size is sure to do |

**Measured.** On disks of 1 GiB, 1 GiB and 256 MiB, the node was back 8 s after it stopped, as half of its disk was log. With a stream that went on to 200 MB, it came back with the ranges that fitted, and the others showed "no other node has room" until the data was dropped, truncated or expired.

**On the way.** Opening a log rewrites its last batch, which fails on a full disk that copies on write, so the look for diverged replicas has a mode that writes nothing. Replies come over the peer's own connection, so a node that cannot start must listen in order to ask.

**Cost.** The node is rebuilt whole, even if little was dropped. With more than three machines its ranges have been repaired elsewhere by then, so nothing more is copied.

**Test.** `TestANodeThatItsOwnDataHasFilledComesBackOnceThatFitsAndIsHeldElsewhere`.
