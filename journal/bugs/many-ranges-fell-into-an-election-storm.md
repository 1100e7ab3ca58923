# Many ranges fell into an election storm

**Found by** a run with 1,830 ranges on six nodes and four starved cores. Three of the nodes held nearly all replicas. `23ab5073` does the same.

**How it showed.** Tens of thousands of elections, and almost no answers while the load lasted. None was wrong.

**Cause.** False alarms were the first guess, but a node had only about one in 5 s. Counting each node's campaigns by their cause, and its messages by kind, showed three loops.

| Loop | Seen on one node, in a second |
| --- | --- |
| A round trip includes both nodes' queues, so a busy leader seems slow or far. All its ranges then moved at once, which made their new leader the slow one | 960 handovers, or 1,090 campaigns against a live leader |
| A campaign was repeated after 16 to 90 ms, which discards the votes on their way, while round trips took 80 to 350 ms. Its allowance went by the quickest round trip to any peer, which was an idle one | 2,700 campaigns for 100 wins |
| Questions for memories, marks and readers' demands were repeated at every tick | 3,900 questions and 6,000 answers for 880 openings |

**Fix.** `pacing.go`. Nothing is repeated before the present round trip to the range's majority has passed twice, or four times for an election. A node holds 64 elections at once, and tries to replace 32 live leaders a second after the first 64.
Ranges that readers depend on get 96 and 128. When a suspected node returns, the ranges that still have no leader ask it whether it leads. The parts were not measured one by one.

**Tests.** In `TestAFalseAlarmOnBusyNodesDoesNotFeedItself`, each message costs its node 60 µs, and the leader of 500 ranges pauses once. Before, two seeds had 1,991 and 1,227 elections, and 499 and 462 of 500 reads were still late 5 s later. Now they have 573 and 612, and no read is late.
`TestASlowNodeGivesUpItsLeadershipAtAPace` fails without the fix too.

**Cost.** A dead node's 60 ranges have leaders after 1.6 ms of simulated time, as before. Its 500 take 78 ms, where they took 2 with messages that cost nothing. A slow node takes several seconds to give up hundreds of ranges.

**On the way.** The first version added the round trips to a deadline when it was set. A node that has just stalled measures long ones, and would have waited 2 s, so they are now read when the deadline comes.

**On real nodes**, at 0.15 of `veltra` on four cores of an overloaded host, in runs of 10 to 18 s after a preload. About 1,900 of the elections are the splits'.

| Build | Elections | Readings a second, in most seconds | Queries that failed |
| --- | --- | --- | --- |
| `23ab5073` | 47,900 by the third second | 260 | Nearly all |
| Before the fix, two runs | 35,600 and 30,700 | 250 to 1,000 | Over 99% |
| After, three runs | 5,300, 5,200 and 4,600 | 4,000 to 100,000 | 98 to over 99% |

**Not fixed: queries still time out in that run**, though leadership holds. The cores stay full, with a quarter in Raft's loop and a ninth in compactions, and two nodes lead three quarters of the ranges.
Such a node takes about 30,000 marks a second, which needs [one mark for many ranges](../many-ranges.md#not-built). It was not shown that this alone would be enough.
