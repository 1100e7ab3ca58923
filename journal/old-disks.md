# Disks that forget: one epoch for the whole node

## The problem

A node restored from an older copy has forgotten votes and entries, and can help elect a leader that
lacks an acknowledged write. Finding such a node is half of it. The other half is what it may do next.

## Options

None but the last was built.

| Option | Why not |
| --- | --- |
| Delete all its replicas | The file check also fires when every folder is moved to a new disk. That would destroy the cluster |
| Let it catch up under its old replica id, and vote again later | The leader remembers what it acknowledged, and would tell it to commit entries that it holds in a stale form |
| Mark each replica as lost | It cannot mark the replicas that it got after the copy was taken. It would take one again by snapshot, under the same id, with no memory of its votes |
| Accept snapshots only as a learner | A deposed leader's snapshot can still call it a learner after it has voted |
| Tie each member to the disk's epoch | Chosen |

The epoch is a random number in the log. The range records it when it adds the member, and pieces of
a split inherit it. A node that doubts its disk draws a new one, and with one record has disowned every
replica that it ever had. The leader then demotes the member, gives the node a new id, and promotes it
again. The data stays until then, so history is not fetched twice, and an operator can still recover
from it. A damaged log needs no code of its own: it is set aside, and an empty log has a new epoch.

## Finding it

**Files.** A segment's change time moves with every append, and ext4 reuses inode numbers, so neither
is enough. Each segment therefore has a seal: an empty file whose inode and change time are in the
segment's header. `rsync` skips a seal that looks the same but replaces the segment, so the segment's
own inode is there too. A new segment appears only together with its first batch, which holds the new
epoch. Otherwise a crash just after the start would leave fresh files and the old epoch.

**Witnesses.** A position alone fails, because a restarted node soon writes past it. So testimony names
the run too, and the log lists where each run ended. A witness keeps its testimony until the restarted
node says that it has checked it, or one lost frame would erase the evidence.

## What is left

A volume rolled back in place, with no witness reachable, passes both checks. A witness saves its
testimony only with its next write, so after a crash it can be one batch behind. `chown -R` changes the
seal's time, and is taken for a restore: I chose a needless rebuild over a missed one.

## The log's speed

One batch takes 0.31 ms at 1 KiB and 0.43 ms at 32 KiB (`BenchmarkAppend`, ext4 on a virtual disk that
other jobs were using). Overwriting a used file instead of appending cut a 25 KB sync from 0.55 to
0.33 ms, and its CPU by a quarter, in a loop of 600. At full load all six logs take 0.2 core, so
recycling files would save 0.05, and the lead hides the latency. I did not build it.
