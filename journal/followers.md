# Followers in place of read replicas

> **Renamed.** Followers are now called read replicas. The Raft learners that this entry calls read replicas are gone.

## The problem

A hot line's reads need many copies. At `da6b425` those were read replicas: Raft learners that the range's leader added and fed. On 300 one-core
machines the cluster served less than six nodes did. With 61 read replicas their leader sent 2,250 Raft messages a second. They fell behind and refused
reads while using a tenth to a fifth of a core each, and every refusal became more requests. Each copy also took a decision by the leader, an entry, a sync for every later
entry, and a change in the directory that all nodes had to learn. So a jump of the hot spot went through the one node that had the least time for it.

Nothing in the snapshot rule needs a copy to be a member. One that has applied the committed entries up to some `closed` is right for that stamp, whoever sent them.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| What is a copy? | A Raft learner | Built, and measured above. Last in `bb49e79` |
| | **A subscriber to committed entries** | Built in `caf1767`, which removes the other |
| Who decides? | The leader, from load reports | That was the old way. It has to guess which nodes should serve, and tell everyone |
| | **The node that asks** | A copy then sits where the queries arrive, and saves them two messages. Nobody else needs to know of it |
| What is fed? | Raft entries | Reasoned: the follower would repeat the stamping rule, and know of members and freezes |
| | **What each entry did**: stamps, commands, `closed` | The rules stay in one place |
| Where is it kept? | In the node's one store | Reasoned: its ranges may not overlap, so a learner arriving for the same keys would wait for the copy, and each copy would be checkpointed |
| | **In a second store that syncs nothing** | The same code, with one option. It opens with the first copy |
| How much is copied? | The wanted sensors first | Not built. A line of 7,500 sensors is 5.1 MB, 7 ms to export and 6 ms to load (`BenchmarkCopyALine`, one core). Every reader would have to know which sensors are complete |
| | One line of a larger range | Not built. A change to rows depends on other rows of its command, so a copy of part of a range cannot replay it. The leader cuts the line out instead, and large ranges wait a second for that |
| History? | All of it, as read replicas did | A month of a line is gigabytes, for each of a hundred copies |
| | **From where the missed windows usually start** | With windows of an hour on six nodes, the requests between nodes were back at their usual rate about a second after a jump |

## No failure detector

A feeder may die, lag, be cut off, or be a voter that has lost its leader. All four look alike from below: readers wait. So the only rule is that a follower whose readers
wait asks a voter, and moves if it is offered a feeder that is ahead. That sends no heartbeats. It also makes no cycle, since no descendant is ever ahead. Deeper
followers wait longer, so a stalled subtree is mended by one move at its top. In the simulation, with 14 followers that feed two each, no fault of a feeder cost a snapshot,
and no read took 100 ms, unless it was the leader that lagged.

## What went wrong

| Symptom | Cause | Change |
| --- | --- | --- |
| On six nodes, a short run had 67 events that added followers, most of them to cool ranges | A range counted as hot from 60 ms/s over 30 ms, which is one slow read | 100 ms/s over 250 ms, and no read counts for more than 4 ms. A later run had 22 |
| A planned move stalled a subtree for 40 ms | An orphan was ignored by a feeder that was level with it, and waited to try again | The feeder holds the request until its next entry |
| With 10 to 50 ms of delay, 14 simulated followers made 96 moves and loaded 5 snapshots in 10 s | When everyone is late, a voter always looks ahead by the time that the question arrives | The wait doubles with each attempt, and lateness alone never takes a snapshot: about 30 moves, and none |
| On 287 one-core machines, 1,950 copies were dropped within seconds | The hot line had been cut into 55 pieces, which closed nothing for 2 s. I had taken that for a sign that a copy was orphaned | Copies outlast a stall of 15 s. A voter that really lacks the range says so |
| Found by reading: dropping a piece could delete the blocks of a copy that had yet to apply the split | Overlap was judged by the newest entry received, not the newest applied | Judged by the one applied |

In that run on 287 machines, about 41 hubs followed each hot range, in trees two or three deep. Loading a snapshot of 0.5 to 2 MB took 70 to 290 ms on average, and up to 1.9 s. The
export is a small part of that, so a smaller snapshot would help there only by its bytes.

While copies load, a jump's reads have nowhere to go but three voters, which also have to make the snapshot. So a voter that has a queue marks its snapshot urgent, and the subscribers' reads then wait for
their own copies. The gain of that was not measured alone.

## A jump that took 24 s

In the second run on 287 machines, with 110 hubs, a steady hot spot was served, and one jump was not for 24 s. Every rule for starting a tree had assumed a cluster that still worked.

| In the logs | Cause | Change |
| --- | --- | --- |
| About 15 hubs subscribed in the first 20 s | Once every client's connection waited, a hub saw fewer than 12 reads a second | Two late reads subscribe |
| Voters declined | Probably a voter that sheds reads measures little load | Six nodes that ask, or follow, are proof enough |
| A voter's snapshot of 2.5 MB took 4 to 12 s, and a follower's under 0.2 s | Probably the export's turns behind reads, and a megabyte sent again to each child whenever a chunk was 250 ms late | The export takes no turns, makes 2 MiB in a step, and is sent again only after a second |

These changes were tested in the simulation, which has no CPU to run out of. They were not enough: see [jumps](jumps.md).

## The rules in detail, as of 0.6.0

### Read replicas

| Event | Response |
| --- | --- |
| A feeder dies, lags or is cut off | A copy whose readers have waited 25 ms for each level above it moves to a node that is ahead, with its subtree. Feeders keep 10 s of entries, so this takes no snapshot. A copy that gets nothing for 15 s is dropped |
| A split | Every piece keeps the tree. Pieces that are not read go after a second |
| A move | The leaving voter sends its subscribers to the others |
| A merge | The copies are dropped, and loaded again if they are still wanted |
| The node gains a replica of the same keys, or is short of memory | It drops the copy, or takes no more |
