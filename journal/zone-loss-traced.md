# What a zone's loss cost 492 machines

> **Partly replaced.** These runs had hubs, which [servers](servers.md) replaced. [Later runs](where-the-time-goes.md) compare the two.

## The problem

In [run G](many-machines.md#492-one-core-machines), the second of a zone's cut had a p99 of 791 ms, jumps without the zone 1,524 and 3,195, and its return 651. The target is 100.
The slow statements of that minute had been overwritten. What was left was the events, each node's log, and each machine's CPU for every second. Times below are in ms.

## Causes

| Seen | Cause | Change | Gain by itself |
| --- | --- | --- | --- |
| In each slow jump, the range's two voters were 85 to 100% busy. In quick ones they were not | The logs of who copied what show six shares in one zone and five in the other. A hub used another zone's copy only if the numbers matched, and knew one copy in its own. So its hedges went to the voters, which the copies were waiting for | A hub knows two near copies, and a far one at any number of shares. It hedges only among those | In the simulation, with slow copies, the voters served 277 of about 450 reads, and now at most 9 |
| A keeper's machine was full for 16 s after the cut, with fewer packets than before. It then logged 438 deaths in one second | It led the meta range. Its choice of keepers had used up its 5 s on silent candidates, after which every question failed at once. It struck out all 1,968 nodes, with a pass over all for each | It gives up after five silent nodes | A test with 2,000 nodes went from 10.8 s to under 0.1 |
| At the return, hubs of the two sound zones dropped their shares, and others loaded them | The returning zone brought its suspicions along. Few nodes know a newer beat of a distant one, so they believed them | Such suspicions are passed on as rumours, and count only after 20 s unrefuted | With 1,968 gossip tables and a cut of 60 rounds, a node took up to 348 of its own side for down, and 54 when only one node returned. Now none |
| After repair, the machines with data were 41% busy where they had been 36%. A holder's peers had gone from 2 to 6, and on the 72 machines to 10 | Each lost voter went to the lightest node anywhere | A cell's lost voters all go to the next cell | In the simulator, 72 nodes had 16 peers each, and now 5. Repair took no longer |
| Found by reading | The returning zone counts sensors that were rebuilt without it. A third more can raise the number of shares, which reloads every copy | Shares must stay overfull for a minute | Not measured |
| Found on 21 local nodes | From 17 to 24 nodes, a zone's loss left 16 or fewer, which ended all hubs and standing copies | Nodes that are down count too | Not measured |

A hub that is left with one usable copy now waits for it to stall, in place of hedging. In the simulation that makes the longest read after a crash 66, where it was 31.

## On 90 machines afterwards

One run had all these changes, on other machines than [set C](many-machines.md#one-core-machines), with the same load.

| | Jumps before the cut | The cut | Jumps without the zone | The return | Later jumps |
| --- | --- | --- | --- | --- | --- |
| Set C | 268, 471, 463 | 291 | 537, 2,933 | 614 | 733, 1,139 |
| Afterwards | 143, 103 | 247 | 196, 266, 1,020 | 230 | 532, 250, 276 |

Other work also landed between the two. In the jumps of 266 and 1,020, the range's voters were under 70% busy. The 12 machines with its share were 75 to 100% busy, so the limit is now their cores.

## Much of the rest is the load generator

With `--faults`, a query is repeated after 30 ms, and repeats may add a tenth. At a median of 21, more than a tenth of healthy queries take that long, so the budget is always empty.
A query that went to a lost node then competes with those for its repeat. Each of the 656 lost nodes is also tried again every 2 s, which is 1.6% of the queries.

I modelled one client with those rules, against a store that the cut does not affect at all. Its latency is log-normal, and a third of 328 nodes fall silent. The model knows no connections.

| The store's p50, p99 | The second of the cut | The worst of the next four seconds | The worst of the ten after those |
| --- | --- | --- | --- |
| 21, 50 | 478 | 235 | 141 |
| 27, 70 | 509 | 414 | 274 |
| 31, 75 | 720 | 408 | 365 |

The run had 791 and 537, and then up to 240 between jumps. So no change to the store's handling of the cut could show there, unless it made the usual query quicker. The generator is the test, and was left as it is.

## Four-core machines

Without a zone, 48 machines still had a p50 of 25 to 38 until repair began, and the middle one was 60% busy. Two to four machines logged nearly all the slow statements.
Clients give each node an equal share, so one machine in 48 that cannot keep up sets the p99. Repair then took the p50 to 600. Nothing was changed for it.

With no memory for standing copies, each jump there waits for a split and then for copies. That gap is also unchanged.

## Leaders and stolen time

Twelve machines made 219 transfers in 215 s. Half left a machine that its host kept waiting, and half came back to even out the counts. I replayed the recorded stolen time through both rules, for random sets of three voters.
Each cell has the transfers a minute for each range, and the share of seconds in which the leader lost over a quarter of its time.

| Stolen time is averaged over | 12 machines | 72 | 492 |
| --- | --- | --- | --- |
| Leaders ignore it | 0; 29% | 0; 10% | 0; 12% |
| 20 s, as before | 0.52; 13% | 0.27; 4.9% | 0.31; 6.9% |
| 60 s | 0.21; 18% | 0.08; 7.4% | 0.08; 9.2% |
| 10 s rising, and 120 falling | 0.31; 12% | 0.22; 3.4% | 0.29; 5.7% |
| **20 s rising, and 120 falling** | 0.25; 13% | 0.16; 4.7% | 0.18; 6.8% |

## A node that few others hear

Its six neighbours in gossip do not show which side of a fault is the larger. Messages now acknowledge each other, which replaced the counting of relayed beats. A node that has lost three links polls 32 others.
My first two versions stopped sound nodes: answers were dropped past eight strangers, and two nodes that polled each other each took the other's poll for an answer.
On 21 real nodes, one that only two others heard was dead after 55 s, and live again 1 s after its links were.

## Wrong guesses, and options not built

- I took the busy keeper for one that served the new member list to every node. Those lists are small deltas, and come from peers.
- Distrusting every stranger's suspicions did not protect a zone that returns before it has missed everyone. Its own nodes can still suspect each other for a few seconds then.
- Flooding fresh beats during a partition would also refute stale suspicions, but at a cost that grows with the cluster.
- Only half of a zone's machines may keep shares, which gave 8 copies where 15 were wanted. More could be judged only on hundreds of machines.

## Sizes on one machine

Half of `veltra` on 16 cores, at `0dd6ed94`, with disks in memory and 14 s measured. Each is one run. There is no cliff, but most of the cost of many nodes has come by 12. At 127, 560 queries were refused during the warm-up.

| Nodes | 6 | 12 | 16 | 17 | 24 | 48 | 127 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Cores | 6.0 | 8.4 | 8.0 | 8.4 | 7.8 | 8.5 | 10.2 |
| p99 in the worst 10 s | 7.0 | 10.5 | 8.5 | 9.7 | 8.6 | 10.4 | 16.1 |

All of `veltra`'s writes alone took 3.65 cores on 200 nodes there: 1.8 at nine holders, 1.1 at five hubs, 0.5 for the clock, and 0.3 at the idle nodes.
