# Disks that forget: one epoch for the whole node

> **Partly replaced.** Epochs remain. A machine that is rolled back with no witness is now met by [suspects](suspects.md) and [lives](lives.md).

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

## The rules in detail, as of 0.6.0

### Disks that forget

A machine that is restored with its memory may have synced nothing since, and yet have forgotten which stamps it closed. So a node that has stood still for a second with no `SIGCONT` to end it, or whose timer has missed over 0.1 s of its peers', gives up its leadership and allows for lost marks as after a reboot.

If a range's saved data is missing or older than its log, only that replica is rebuilt, by a snapshot.

### A majority that is gone for good

`shoal recover` makes one surviving replica its range's only voter, with every write
that it holds. Acknowledged writes that had not reached it are lost, and writes whose outcome was
unknown may appear. It is refused if the range has a leader.

- The command first claims every survivor, so two recoveries cannot interleave.
- The survivor applies its log's writes, splits, merges and changes of members, as far as it can know them to be right. A range is revived only after a left neighbour that may absorb it.
- A replica that missed a split is revived only for the keys of which no survivor has a newer replica. Its log's changes to the range are left out, since the first piece may live on.
- A replica that is out of date may be the last, so its keys are kept, for recoveries alone, until a newer replica answers.
- If a range has a majority but [lacks readings](../docs/operate/recovery.md#readings-that-no-replica-has), its replicas first stop acknowledging entries, so that the newest log has every acknowledged write.

The revival is one save. It deletes the blocks that came ahead of the log, and gives up the history that no survivor has, with the range's hourly summaries. Generations, terms and
replica ids leap by 1,024, so no message, copy or block of the lost history is taken for the new one's. A revived meta range also leaps over range ids, table ids and catalog versions,
and starts an [era](../docs/internals/formats/peer.md#handshake), which shuts out every node of the lost history.

### When a majority is gone for good

After a pause of 2 s or more, a node looks for it for up to 0.5 s before it acknowledges rows or readings.
