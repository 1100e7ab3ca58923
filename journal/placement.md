# Packing data on a pool of nodes

## The problem

On 300 one-core machines, `da6b425` spread Veltra's data over all 600 nodes. A node with two replicas and almost no reads took 7% of a
core, nothing was batched, and every node that asked for a range needed a link to its holders. The balancer also saw only the time of
scans and applies: machines were saturated by packets while their nodes reported a fifth of a core.

## Who decides the size of the pool

| Option | Verdict |
| --- | --- |
| The meta range's leader commits a number | Not built. It is one more thing to fail over, and placement would stall without the meta range |
| Open one more cell whenever the open ones are too full | Not built. Gossip is seconds old in a first load, so it either crawls or overshoots |
| Every leader computes it from gossip: the sum of each holder's need, then cells in joining order | Chosen. It has no state, and a factor of four between growing and shrinking stands in for memory |

The machine's CPU comes from `/proc/stat`, for the cores that the process may use. A local cluster is why it counts only what a holder has beyond the quiet
machines: there, 200 "machines" all report the same host at 60%, and the plain figure would have opened every cell.

## What the first run on 287 machines showed

The first version (`61e1d0f`) had one pool for everything, and evened data out over it. In the model it settled: 27 holders by size, and 126 under load.
On real machines it ran away.

| Step | Seen |
| --- | --- |
| Holders were 45 to 55% busy, much of it with Raft packets that do not depend on how much a node holds | The need grew, to 144 holders |
| The mean weight fell, so nearly every range was worth moving, and its other two voters followed | 1,122 moves in 70 s |
| Moves take CPU | The need grew again |

The wrong guess was that load divides by the number of holders. So `3e89795` evens data out only over the cells that size and space
need. Cells that load opens take ranges one at a time, from a machine that is strained.

The same run cut the hot line into 55 pieces, and answers stopped for 12 s. Each cut passed the rule that at most 15% of the load may cross it,
because the index by time had made line queries cheap. But every such query then needed 55 ranges, and every hub 55 copies. The
crossings of one split's cuts are now bounded in sum, and a range that has followers is cut only as far as its writes need.

## How much a core should hold

| Sensors a core | Relief from | Seen on 287 machines |
| --- | --- | --- |
| 120,000, as a prototype of the message pattern had | 70% busy | The runaway above |
| 100,000 | 65% | 80 holders were 60 to 70% busy. Relief and its companions made 480 moves in 55 s, and p99 spiked to 300 to 700 ms between jumps |
| 70,000 | 75% | Chosen; docs/sizing.md has the result |

A move to a spare machine is dearer than its bytes: every hub must then open a link to it. So it is better to start with enough holders, and to
relieve only a machine that is really short. In the second run, moving the hot range's own voters stopped its answers for six seconds, so a range with more
followers than voters now stays where it is.

## Many nodes on one machine

With 200 local nodes of two threads each on 32 cores, under full `veltra`:

| Capacity counted by | Holders | Their cores | Result at 20,000 queries/s |
| --- | --- | --- | --- |
| The node's threads | 71 | 13 (at 10,000/s) | Collapsed: 4,300 answered a second |
| The machine's cores, up to four for each thread | 27 | 7.2 | All answered, but with the machine saturated and p99 of 200 to 570 ms |
| The same, with one thread for each node | 35 | 9.2 | p99 of 700 to 840 ms |

A holder cost about 0.15 of a core whatever it held. The guess that idle threads were spinning was wrong, as the last row shows. What
is left is wake-ups: 153 nodes with no data took 8 cores, or 0.4 ms for each query that they passed on, a third of it in system calls.

## The rules in detail, as of 0.6.0

### The pool

A repair replaces only the lost voter. While over a ninth of the nodes are silent, as when a zone is lost, no range changes cells, and the next cell takes the lost voters. A zone that returns takes its voters back into their own cells at once, and elsewhere after 30 s, at ten a minute for each core, or more if they have under 10,000 sensors.

The largest of three needs sets the size of the pool. Each leaves room to lose a zone:

| Need | Is met by |
| --- | --- |
| Size | One core for every 70,000 sensors |
| Space | About a third of a node's memory for data, and of its disk |
| Load | About a third of a machine's CPU for its replicas and their packets |

The pool takes cells in the order that their machines joined, without the machines of the clock's keepers, or above 128 nodes those of the meta range. It shrinks only once it is two and a half times too large.
A voter goes outside it only to a zone that it lacks, or when no node in it can take a repair. A smaller cluster uses all its nodes.

### One region

These medians, in ms, are for nine nodes of release 0.3.0 on one machine, with delays between its network namespaces.

| Round trips between three zones | Query | Post | `UPDATE` |
| --- | --- | --- | --- |
| None | 2 | 4 | 8 |
| 10 to 20 ms | 37 to 50 | 42 to 69 | 78 to 99 |
| 60 to 150 ms | 183 to 261 | 216 to 306 | 366 to 570 |
| None, with the client 100 ms away | 104 | 106 | 109 |
