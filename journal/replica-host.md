# The replica host: one thread, and Raft used for as little as possible

## The problem

A node holds 30 to 300 Raft groups. They must share one sync and one frame a peer, fail over in
145 ms, and run in a seeded simulation. Other systems had their bugs not in
Raft, but at its edges, where splits, snapshots and removals create and destroy replicas.

## Choices

All were reasoned, not measured, except where a figure is given.

**One goroutine, not a pool of workers.** At full `veltra` load the six loops together took 1.0 core,
three quarters of it applying readings, and at 1.5 million readings a second on each of three nodes, a loop
was 30% busy. One thread also
makes the simulation the real code: there is a single `Host` type, and only its `Scheduler` differs.
I first sketched a core and a driver with two sets of methods, and dropped it before writing it.

**No empty replicas.** TiKV and CockroachDB create a replica when its first message arrives, and let it
vote. A split must then merge its state with that one, which both got wrong more than once. Here a
replica exists only once it has data. A message for any other gets "absent", and the sender offers a
snapshot, which is declined while a split is still to come. The price is that a range can need the vote
of a node that has no replica and no leader to send it one. So a candidate may send a snapshot too.

**Raft never sees a snapshot.** Applied state is committed whoever sends it, so the receiver saves it,
and then builds a new `RawNode`, exactly as at a restart. Start, split, snapshot, stepping down and
operator recovery share that one path. Each log record names the entry that it follows, so a log that a
snapshot has overtaken needs no record of its own to be discarded.

**Entries count as stored at once.** With asynchronous writes the library applies only what is on the
local disk. I tell it that entries are stable as soon as they are in memory, and hold back only votes
and acknowledgements. In simulation, readers then waited 0 ms on a leader whose disk took 500 ms a sync.

**Changes are goals, not procedures.** A move is a learner that names the voter it replaces. Every
leader works out the next step from the members alone, so nothing stays in a joint configuration when
a leader dies, and the balancer keeps no state.

**A merge needs no common leader.** The left leader repeats "freeze" or "thaw" to every node, and the
right leader acts on it. My first plan had the right side thaw itself once its local left neighbour
showed no merge. That is unsafe: after a merge and a new split at the same key, a stale frozen replica
sees just that. So the left keeps its abort until the right is past the generation concerned.

## What the tests found

The first 3,000 seeds gave no wrong answer, and 16 ranges that never came to rest. The causes:

1. **Every voter lacked history.** A snapshot leaves out old blocks, and a replica that lacks some
   serves none. Three voters could snapshot each other in turn. Now only a complete replica sends one.
2. **The only complete replica missed a split** (1 seed in 4,000), and was then removed from the left
   piece, which deleted the right piece's history too. A split now waits for a complete majority.
3. **A leaving leader did not pull history** (1 in 5,000), so it could neither send a snapshot nor
   hand over.

I had taken "votes only once it holds everything" for a rule about promotion. It is really about how
many complete copies exist at each step.

The cluster simulation found that a removal meant for a learner could land after its promotion, and
leave two voters. A removal now names the generation it was planned for. Reading the code again found
that entries with no replica were rewritten by every summary of the log, and that a large enough
summary called for the next.

Twenty thousand seeds of that simulation then found the worst bug: **one bad disk lost acknowledged
writes.** A voter that had acknowledged a split, but not learned of its commit, took a snapshot of the
narrower left piece, or was removed from it. Either way it threw away the right piece, for which it was
part of the majority. Raft's argument covers one log, and a split hands part of that log to another
group. Every state now lists the splits that led to it, so any descendant can prove the commit, and the
replica applies the split first. Its tombstone also waits until the store has saved the pieces.

A related seed left a range leaderless with two healthy nodes: one had dropped the right side of a merge
before its left side got there. It now waits for the left side, and a replica that is stuck anyway takes
a snapshot under its own id, which needs no leader. Letting it vote without data, the other proposal,
would have elected a leader that could not commit.

In one seed a deposed leader refused its vote for ever. One old follower was dead, and the other's node
answered heartbeats but held a newer replica, which dropped the old one's messages in silence. Liveness by
node is not liveness by replica. Such messages are now answered, and a pre-vote from a later term is let in.

`shoal torture` on two cores left a healthy range refusing everything. A leader that had just been deposed,
and did not know it yet, asked Raft for a transfer, and Raft forwarded that to the new leader. Only the host
cancels transfers, and that host had never heard of this one. Such messages no longer leave the node. Taking
the timers away from a library means owning every state that they used to end.

`shoal torture` also showed one slow disk keeping a range frozen past its clients' patience. A freeze waited
up to 3 s for a checkpoint on every node. It now needs only the log's sync, and is given 0.5 s.

Rules 1 and 2 only narrowed a window in which one lost disk took history with it. [Catching up](catching-up.md) closed that,
and made rule 2 needless.

Reading the code again found two more ways in which one lost disk ended a range (2626192). The right side of a merge was dropped
2 s after word of a later split at the same key, even if its left neighbour held both entries and was of their majority. And a
broken replica declined every snapshot from a peer that did not know its own last entries to be committed, and never told it.

I also removed each rule in turn. Tests caught the floor, `last`, `closed+1`, the `closed` check, the
freeze, the sync, acknowledging before the sync, both old-disk checks and the tombstone. They did
**not** catch the inheritance at a split or the maximum at a merge, though each had its own test: the
ranges were still being read, and closed the same stamp again before the test wrote. And the test of
the old copy passed without the file check, because the dead node's last frames reached the restarted
one. All three tests were corrected, and now fail without their rule.

## Restarts

With a checkpoint every 60 to 90 s, a node killed at full load was ready again after 6.5 and 9.4 s, against
a limit of 10. Checkpoints took only 0.07 core in all, so they now come every 40 to 60 s. A replay also
finishes one range before the next, for the cache's sake. The gain of both was reasoned, not measured.

A soak then showed that the leader of a range that was being read was never checkpointed at all (c4feea2), so a restart
replayed a log that had grown since the range last changed leader. `scripts/bench-restart` times the restart alone. With three nodes at half scale,
each holds as much as one of six at full scale. On one 8-core VM, at 4,000 queries a second and 5e8c95d:

| Away for | Until `/ready` | Query p99 in the worst second of its return (usually 4 ms) |
| --- | --- | --- |
| 4 s, three runs | 2.6, 2.6 and 2.8 s | 53, 46 and 48 ms |
| 300 s, more than the leaders' logs hold | 4.1 s | 101 ms |

On 14 shared cores, reading the log and the checkpoints took 0.6 s of a restart, and the replay 1.1 to 2.4 s. There the worst
second of the return was 10 ms, so the VM's may come from sharing eight cores with the load generator. I did not confirm that.
Restarts there took 1.8 to 4.7 s, with the other work. In one of the VM's three runs, a write also took 1.4 s just after the kill.

## One type with 213 methods

Everything was a method of `Host`, and most took a replica first. The node's state now lies in parts that each own some of it, and what concerns one range is a method of the replica, or of its
elector, proposer or closer. That left 61 on `Host`. The parts still point back to it, since they share its steps and its time; interfaces between them would have had one implementation each. The change was
made by a script, and twelve seeds of the simulation gave the same 14,000 events before and after.

## The rules in detail, as of 0.6.0

### Changes to a range

| Change | Steps |
| --- | --- |
| Split | One entry makes all the pieces, which inherit the members, `closed`, `last` and `oldest` |
| Move | Add a learner, send it a snapshot, swap it with the old voter in a joint configuration, and remove that voter. A learner is promoted once it is caught up, has kept pace for about 6 s, or follows at all in place of a dead voter. One whose node is down for 10 s, or that gains nothing for 15 s, is dropped |
| Merge | The left range begins, the right one locks itself, every right replica syncs that, and the left commits with the higher `closed`, `last` and `oldest`. Both must have the same voters, none of them down or slow, and no other members |
| Aborted merge | After 0.5 s, or once a member is suspected, the left range aborts. Only then does the right one unlock. While locked, it takes no writes and answers no fresh reads |

A removed replica is deleted when it learns of its removal from the log, a peer or the directory. Its
id is never used again. If it holds a split that it has not applied, it first finds out from a peer
whether that was committed, and keeps the new pieces. So does a replica that is sent a snapshot. The right side
of a merge stays until its left neighbour has no more need of it, and takes no snapshot while the merge may still commit.
