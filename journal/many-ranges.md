# Thousands of ranges

## The problem

1,834 ranges took nearly three times the CPU of 23, and 50 splits a second got posts refused. It was put down to Raft's loop and to posts that span many ranges.
A profile of 2,595 ranges, on six nodes and four cores at 0.15 of `veltra`, showed that posts were 2%, and that most of the rest was work done for every range at each event.

| Part | Cores, of 3.3 | Change | After |
| --- | --- | --- | --- |
| Every replica takes every tick of 16 ms | 0.32 | One with nothing to time takes every seventh, until Raft has work for it or a reader waits | 0.07 at 1,836 ranges |
| Each checkpoint listed the files of all ranges twice, and copied the table of them | 0.23 | Files count their users | Gone from the profile |
| Each range asked again every second for a move that had been declined, in gob | 0.3, and 5,300 messages a second | The more ranges wait, the longer each does. So do their looks at merges | 220 messages |
| Marks, sent and taken | 0.27 | A frame's messages are pooled, and a sent one is no longer allocated. Followers and peers are found with no map or function | 0.10 at 1,836, where fewer closed ahead |
| Each change of a range sorted all of a node's replicas, and copied its directory | 0.06 and a quarter of the garbage, during moves | The old order is kept, and the directory holds pointers | Not measured by itself |
| Each sync looked at every replica for a commit to log | 0.015 | They are listed as they apply | Gone |

A split costs about 25 ms of CPU over its three nodes, in no one place: checkpoints, an election, the meta range and its news. So splits by hand and for size are paced while clients need the cores. Those that spread a hot spot are not.

## Where it stands

These are single runs on a shared host, at 0.15 of `veltra` on four cores, where about 23 ranges take 1.1 to 1.2.

| Run | Cores | Query p99, ms |
| --- | --- | --- |
| Before: 2,595 ranges, just after the splits | 3.2 to 3.3 | 28 to 31 |
| With the first four changes: 1,616 ranges, just after the splits | 2.0 to 2.4 | 12 to 19 |
| With the same: 1,836 ranges, while 30 a second were moved | 1.9 to 2.8 | 14 to 67 |
| Four clients split without pause: 43 a second, unpaced | 3.3 to 3.8 | Worst second 1,335, and 12 posts were refused |
| Paced, at 14 a second, on a far busier host | 2.5 to 3.3 | Worst second 975, and none was refused |

**Thousands of ranges still fall hard when the cores run out.** On a host so overloaded that nodes stood still for over a second, the run with 1,836 ranges answered nothing for a minute.
Each false alarm is hundreds of elections, 51,000 in all, and each node asked the meta range about every span in trouble. It now asks about many as one, which cut those messages from 2,200 a second to 600 and did not end the fall.
The build from before these changes falls too. [Elections are now paced](bugs/many-ranges-fell-into-an-election-storm.md).

## Not built

| Idea | Why |
| --- | --- |
| One mark for all of a leader's unwritten ranges | It is the only way to make marks independent of the ranges, and would let beats stay short. But voters, openings and read replicas all keep marks by range, so it needs its own proof |
| Fewer checkpoints of small ranges | Each takes about 1 ms and three syncs, every 50 s. The log's files, and so deleted readings, would stay longer |
| The balancer measures only ranges that have changed | 0.14 cores at 2,300 ranges, with the status that it asks for |
