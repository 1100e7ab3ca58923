# Spreading a first load

> **Partly replaced.** Crews are gone. A range now keeps its voters in a cell of [the pool](placement.md).

## The problem

A new cluster has one range on three nodes. On 100 machines a load took 80 s to spread, and on 1,000 it never did.
I assumed that the three nodes were just too busy to copy. The model showed that the policy itself stood still: with
32 lines being written on 600 idle nodes, it made one split and no move in 20 s.

| Rule | Why it failed in an idle cluster |
| --- | --- |
| A move for size needed room for the range's load below the mean work plus 16 ms/s | The mean was about 0, so no range that was being written fitted anywhere |
| A target took load only if it stayed near the mean | The same |
| A target took data only if it was below the mean weight | Gossip had not told it of any data yet, so its mean was 0 |
| Size counted sensors | Equipment and work orders are loaded first, and weighed nothing |
| Moves needed every member caught up | The members lag because they are overloaded |
| Each step waited for a tick, a split for 2 s, and a new leader for 3 s | Three voters move one after another |

So a move may now go to any node that ends no busier than the source, the claim carries the leader's mean, devices
count, and an overfull node waits for nothing. It moves its own voter first, so that it sends one snapshot of a range and not three.

## Crews

That was not enough for cells. Model figures are for 9 million sensors that start on 3 of 100 nodes, where the mean is 270,000.

| Design | Heaviest node after 20 s | Moves | Raft peers a node |
| --- | --- | --- | --- |
| Before | 356,000 | 2,162 | 6.4 |
| The rules above. The first voter's target counts the range three times, for the voters that will follow | 915,000 | 992 | 5.7 |
| An overfull node may also fill targets to 1.5 times the mean | 937,000 | 883, and 2,008 in a minute | 5.8 |
| Followers go to the target's crew, and all three admit the move beforehand | 300,000, and 367,000 after 10 s | 813 | 2.4 |

Counting a range three times let a node take one range in 3 s. Yet the followers chose their nodes from stale weights with no
check, so those became overfull in turn and left the cell again. A fixed crew tells the new leader where room was reserved,
with no stored state. That it also cuts the peers was a surprise. I did not build the other option, three learners at once:
it would make the overloaded leader send every snapshot.

On real clusters, 720,000 sensors were even over 60 local nodes in about 10 s, and 24 million loaded into 100 two-core machines in 35 s.

## Splitting too early

Without the 2 s wait, ranges were cut by a limit that the load had not raised yet. Twelve nodes ended with 60 ranges
where they had had 31, and on 100 machines 15 moves a second then undid the spreading in order to merge.
Small pieces are now made only by a node that has most of the data, or once the mean has stopped growing, and
ranges are moved for a merge only when the mean range is small. Twelve nodes now end with about 45.
