# Balancing: cut the hot line out, then copy it or cut it up

## The problem

A hot spot must be spread within 5 s, so that the busiest node has at most 1.3 times the mean CPU. It must
be gathered up again afterwards, and steady traffic must move nothing. Every range's leader decides alone,
from node loads that are about a second old.

I wrote the policy as pure functions and built the simulator before the controller, because the cluster did
not run yet. Figures marked *model* are from `go test ./internal/balance/simulator -v`: 12 nodes, five jumps,
and the worst imbalance 5 s after a jump.

## Splitting or read replicas

I expected splitting and moving to be the main cure, and read replicas the exception. It is the other way round.

| Traffic (model, first policy) | Cure that it chose | Imbalance | Copied |
| --- | --- | --- | --- |
| Line queries, or one device | Read replicas | 1.07 | 160 to 212 MiB |
| Device queries | Cuts and moves | 1.74 | 1,248 MiB |
| The same, with a long history | Cuts and moves | 2.71 | 90 GiB |
| Writes | Cuts and moves | 2.43 | 498 MiB |

A read replica lowers every other replica's share the moment that it serves, and needs no history. A move only
helps if it picks the right piece and the right node, from stale loads, and three voters move one at a time.

So a range with more than 64 MiB, or whose cost is mostly queries over the whole line, gets read replicas. That
took the long history from 2.71 to 1.07. Veltra's hot line is such a range: only a fifth of its queries span the
line, but they are most of its CPU. I weigh crossings by cost and not by count for that reason. Its `shoal.events`
shows a split around the line and then read replicas, and no move of the hot piece. With three nodes equally
overloaded, moving one voter would only move a third of the overload to another node.

Both designs were then run on real clusters. `da30ff8` splits alone: no read replicas, and cuts wherever they balance
the load. `a43cd16` removed it. Each figure is one run, on a busy machine with raised priority, so trust the ratios.

| | Splitting alone | With read replicas |
| --- | --- | --- |
| `line-storm`, 12 one-core nodes: highest rate with p99 under 100 ms | 8,000/s | 19,000/s |
| Most nodes that a line query asked | 9 | 2 |
| Moves | 54 | 8 |
| `veltra` at a quarter scale and 20,000 queries/s, 6 nodes: p99 | 11.3 ms | 9.5 ms |
| Cores | 8.7 | 8.1 |

Cuts and moves stay for writes, which replicas cannot thin out, and for small ranges with narrow queries, where
they leave each piece with three replicas and not twelve.

## Making cuts and moves converge

| Change (model) | Device queries | Writes |
| --- | --- | --- |
| First policy | 1.74 | 2.43 |
| Half as many pieces again; pieces inherit how long their nodes were crowded; any node with room counts as equally good; four tries a tick | 1.38 | 1.20 |
| The source is any crowded voter. With "the busiest", every piece left the same node first | 1.26 | 1.25 |
| After the changes for bulk loads below, on a smaller fleet | 1.38 | 1.36 |
| The line is cut out and cut up in one split, not two | 1.24 | 1.15 |

These two rows of traffic remain close to the limit, and move by 0.1 with small changes. I would not trust them
on a real cluster without measuring.

## The first seconds

On separate machines a jump saturated the hot range's three hosts, and clients timed out until it had spread. The events
showed where the time went: about 1 s to notice, 1.3 s while the new piece's load was measured from nothing, and one
read replica every 250 ms tick, though each took only 60 ms. A piece now inherits its part of the sampled load, and a
finished step starts the next at once. On 12 local nodes, nine read replicas now take 0.5 s, and the last serves about
1.7 s after the jump.

## A hot line with a long history

The model said that history was no problem, since read replicas copy none. On a real cluster (`bench-case jump-history`) p99 was
3 s, and 1,189 queries failed. The model had left out how the history gets there. Loading a billion readings into one line is a write
hot spot, which cuts that line into about nine pieces on different nodes, and they are too large to be merged again soon.

Each piece then acted alone. It added read replicas one at a time, each on the node that was idlest just then, so a line
query asked up to all 12 nodes. That fan-out kept nodes crowded, and they answered by moving voters, with all their history.

| Option | Verdict |
| --- | --- |
| Do not cut a line for a bulk load | Reasoned: the load would run at one core's speed, and live write hot spots need the cuts |
| Merge the pieces when reads cross them | Reasoned: moves gigabytes during the storm |
| **All pieces of a line rank the nodes alike, and take nine read replicas at once** | Built. The rule existed for tiny pieces only |

| One run each, 9,600 line queries a second | Failed | p99 | Moves | Busiest over the mean, 5 s after the two jumps |
| --- | --- | --- | --- | --- |
| `6d9a722` | 1,189 | 3,064 ms | 51 | 1.44, 1.51 |
| The same nodes for all pieces, and no move of history for reads | 0 | 33 ms | 0 | 1.14, 1.11 |

A line cut into 200 pieces then looked ten times worse than an hour before, and I suspected this change. Two runs of each build in turn,
beside a soak, gave p99 of 1,073 and 451 ms before it, and 249 and 161 after. The machine had become busier, and that case has little room:
a query over 200 ranges takes about 2 ms, in fixed costs for each, and Raft takes a fifth of all CPU, most of it on three nodes.

## Many leaders, one cool node

A central scheduler would be simplest, and would be one node that all thousand report to. Letting the overloaded
node choose what to shed avoids a stampede at the source, but not at the target. I chose leaders with a claim:
both ends check a move against their own newest load and the claims that they have already admitted.

At first each end compared itself with the mean. In the four-node demo, one range then went 4 to 2, 1 to 4 and
4 to 1 within five seconds: both ends crossed the mean, and the stale view said that they were still far apart.
Now the target returns its real weight, and the source compares itself with that.

The trace of the model also showed a cool piece between two neighbours being lined up with each in turn. A range
that is being moved for a merge now starts none of its own.

## Bulk loads fooled it

The first full-scale run had 196 ranges after the preload, and then 70 merges, 73 moves and 230 changes of leader
in 100 measured seconds. The events showed three causes:

- Loading `equipment` in key order is a write hot spot that moves on every second. Each range was cut up to 17
  ways just after the load had left it. Writes must now be hot for 1.5 s, and there are never more pieces than nodes.
- The size limit follows the mean node's sensors, which gossip had not caught up with when 2.4 million appeared
  in two seconds. Ranges of 9,425 sensors were split. The floor went from 4,000 to 16,000, with a 2 s wait.
- On a starved machine, leadership left slow nodes and the balancer sent it back. A leader now keeps a range for
  20 s, and the tolerance is relative.

## Few peers

On separate two-core machines, every packet cost about 100 µs of CPU, and 16 replicas placed freely gave a node all 13
others as peers. Keeping voters within a window on a ring would bound that, but load could then only diffuse round the
ring. Cells let a range jump: one voter moves anywhere, and the others follow the newest. That needs no stored state.
In the model, with 96 nodes and 316 ranges, peers fell from 13.1 to 6.3 a node. It took 896 moves instead of 448, and
left the heaviest node at 1.12 times the mean instead of 1.04. Hot pieces ignore cells until they cool.

## Measuring load

Go cannot give a goroutine's CPU time, so a read is timed by the clock. A stall would make every running query look
costly at once. Each rate is therefore the median of three ticks before it is smoothed, and a node's work is scaled
down to its process's real CPU.

## At 1,000 nodes

`shoal.ranges` asked every node, so one query meant 1,000 TLS handshakes from one core, and the clock timed out.
It now goes through one node in each group of 32, and skips nodes with no replicas. In a mostly idle cluster, half
the mean work is next to nothing, and a range of 110 ms/s got 16 replicas. The floor now rises with the node count.

## The rules in detail, as of 0.6.0

### A hot range

The leader first asks a few other nodes what they are doing, so a load that starts everywhere at once makes no range hot. Nor does a bulk load.
A range with more read replicas than voters is moved only for repair or heavy writes, since a move would stall the tree that it feeds.

### Everything else

| Event | When |
| --- | --- |
| `move`, `add_voter`, `drop_voter` for repair | A voter's node is dead or draining, two voters share a machine, a zone has more than its share, or the range has other than 3 voters. The meta range has 5 from five machines up, unless one of three or more zones would get 3 |
| `drop_voter` as a [demotion](../docs/operate/recovery.md#when-a-rebooted-majority-waits) | A dead voter's machine is silent, and two others remain. This waits for no repair that is under way |
| `split` for size | A range has too many sensors, or too many rows. Only a very large line is cut, since its queries would then ask more nodes. In a cluster with cells, each line of 5,000 sensors gets a range to itself, so that no hot spot waits for a split |
| `move` for peers | A range with few reads has voters in more than one [cell](../docs/internals/balancing.md#the-pool) |
| `move` for relief | A node's memory or disk is nearly full, or its machine is nearly saturated and others are far quieter, or has long been [slow](../docs/internals/servers.md#slow-machines) |
| `move` for load | A node has worked well above the mean for some seconds |
| `move` for size | One node holds far more sensors and rows than another. This is how a new node takes its share |
| `move` for packing | A small, cool range has a voter outside the pool, and the data has stopped growing. A clock keeper's machine is left at once |
| `transfer_leader` | A node leads many more ranges than another voter, its virtual machine is kept waiting by its host, or a range with many read replicas has its leader on a busy machine, which makes every copy late |
| `merge` | Two neighbours have long been cool, and together are cool and small enough. The smaller is first moved to the other's nodes. A cluster with cells merges only smaller lines, and only from 100 replicas a node |
