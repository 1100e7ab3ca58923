# What broke first at each size

Steady-state upkeep was flat from the first try: about 7 messages a second, 7 connections and 0.5% of
a core for an idle node, at 100 nodes and at 1,980. Everything that broke was a reaction to slowness
that made things slower. The figures are [at the end](#figures-from-before-hubs), and
`docs/sizing.md` describes the machines. This entry ends where [hubs](hubs.md) begins.

## Gossip's shape

Random peers would cost a TLS handshake a round. Neighbours at fixed offsets in the member list would
all change with every join. Each node instead beats to its two neighbours in each of three hash rings.
In simulation a node sends 6 messages and about 6 KB a round, at 100 nodes and at 1,000. The other two
shapes were not built.

## 1,000 processes on one machine

They formed a cluster in 6 s. Then a light load stalled, and a second attempt drove the machine's load
average to 850. Every keeper had over 1,000 connections. From those and a profile:

- Relays were chosen by position among the live nodes, so one suspicion gave every node new relays.
  They are now drawn by hashing.
- A node that waited 20 ms for its relays asked the keepers. Hedging now stretches with the round trip,
  and a relay says at once that it is alive.
- A suspect stopped being a gossip neighbour at once, which opened more connections (all three: 7911178).
- `shoal.ranges` asked every node, so each look cost one core 1,000 handshakes.

Keeping suspects as neighbours then failed the gossip test: a node with only dead neighbours missed
the news. It now looks for others when most are down, and suspicions are repeated in rotation. The
load's p99 was still 1 s, until requests took [detours](detours.md). That run's audit found two readings
too many, which were two test writes sent to that line by hand.

One fault remains. On eight cores, the latest run lost the clock for some seconds of its warm-up, and then
had no error. The nodes' logs were not kept. A guess is that 1,000 idle nodes all woke, and dialled their relays, at once.

## 14 machines

Packets, not queries, were the cost: a machine was 80% busy while the process used 40% of it. Keepers
saturated first (`clock.md`). Bulk loading raised false alarms, and the router resent large commands
that its probes had overtaken. Full `veltra` did not hold until those and the [intake](intake.md) had been reworked.

At `a9eadd7`, one jump had a second with p99 640 ms, when a false alarm deposed the leader as it added read replicas.
Nothing was changed for that. Two more jumps at `f096cf9` did not show it, so it may still happen.

## 100 machines

The first attempt never finished loading, because 99 gateways retried into the one range of a new
cluster. Then the leader spent 13,000 messages a second answering a probe for each waiting call.

At `--scale 10`, in order:

| Cores | What broke | Evidence | Change |
| --- | --- | --- | --- |
| 2 | The [cache of rows](row-cache.md), twice | 75,000 queries/s were held at `e018909`, and 100,000 collapsed. Later 200,000 collapsed after 30 s, with 55% of the profile in rebuilding | Both cliffs were removed |
| 2 | The machines | Before that collapse they were 61% busy, half of it in the tunnels, and the host throttled the busiest. The clock took 13 ms, so the benchmark's 50 connections a node were all in use, and slow nodes' queues reached its 5 s limit. Three times as many connections gave p50 30 ms and the same queues | Four cores |
| 4 | The [relays' pace](clock.md) | The clock took 7 ms of a p50 of 10 | It takes 4 ms |
| 4 | The jump | 160,000 queries/s land on three replicas. The split took 0.19 s, 12 replicas 0.53 s and 48 replicas 0.76 s | None |

One bad second in 60 is 1.7% of the queries, so p99 needs a jump to be over in about half a second. Going from 3 replicas
to 48 in one step would save at most 0.2 s, and have the saturated three send every snapshot. It was not tried.

The run that was to find the highest rate on four cores stopped after its second step. One client of 18 had p99 180 ms while
the others had 16 to 24, and any one client ends a run. Its first two seconds at 300,000 queries/s had about 25 ms. With no more
machines to be had, growth stayed unmeasured. To reach 80% of linear it would have to hold at least 830,000, of which 64 replicas would
serve four fifths. That is unlikely.

## 1,000 nodes on 100 machines

2,000 queries/s from a standing start stopped everything, twice. Each gateway probed each slow replica
every 20 ms, so one node answered 87,000 messages a second and its Raft starved. The guess that
doubling the pause would be enough was wrong: late answers kept resetting it, and 47,000 remained.
With the rate raised in steps, the same load had p99 48 ms. The router has since been changed to send
a quarter as much, which was checked only in simulation.

## 1,980 nodes on 990 one-core machines

Here the network also sets up a tunnel for each new pair of machines, which can take seconds.

1. **Joining.** All started at once through three seeds, of which only the founder was up. It
   registered every node, but its replies, each with the whole member list, timed out together, and
   only 137 ever joined. A node now admits four at a time and refers the rest elsewhere. That was not
   enough: after a minute under 900 had registered, and the founder's machine was still saturated.
   Started at 24 machines a second through random earlier nodes, all joined in 45 s with no suspicion.
   [Joining in parties](joining.md) came later.
2. **The clock.** Under load no read was served at all, and three machines, at least one of them a
   keeper's, stopped answering. The likely cause is that nodes still turned to the keepers after
   700 ms, all together. Deeper nodes now never do, and 8 relays ask the keepers instead of 16.
3. **The replicas.** With that fix, queries and writes were answered, at 100 ms and more, but most
   queries were failing within 20 s, and other machines stopped answering. The few one-core nodes that
   held data, each called by every other node, are the suspects. The run ended there, undiagnosed.

[Detours](detours.md) now bound how many nodes call one replica, and [a first load spreads](first-load.md) sooner.
Detours and parties were tried with 1,980 nodes on 99 machines. The run on hundreds of machines, with the loss of a zone,
was not repeated, because the machines could not be had. It was repeated with [hubs](hubs.md).

## Figures from before hubs

Each is one run of `veltra` without TLS. Latencies are in ms, and bold marks a missed target.

### A thousand nodes on one machine

`shoal local --nodes 1000` on eight cores, commit `f096cf9`. It was ready in 32 s.

| An idle node, over 40 s | Median | 99th percentile | Highest | Target |
| --- | --- | --- | --- | --- |
| CPU, of a core | 0.15% | 0.68% | **1.2%** | 1% |
| Private memory, MiB | 7.9 | 11 | 27 | 40 |
| With the program's pages, which all share | 33 | 37 | **54** | 40 |

The same machine then ran `--scale 0.025 --query-rate 500` for 60 s, with a jump every 20 s: p50 2.6,
p99 11, and no failed query. In the warm-up before that, about a quarter of the queries got `58000`.

### Fourteen machines

Two cores each, full `veltra`, one four-core client, commit `f096cf9`.

| Run | Seconds | p50 | p99; target 25 | p99 in the worst second |
| --- | --- | --- | --- | --- |
| Two jumps of the hot spot | 135 | 5.4 | 22 | 100 as two ranges moved; 82 and 28 at the jumps |
| `--faults`. The hot range's leader fell silent and lost power | 58 | 5.4 | 21 | 37; target 100 |

No query failed. The nodes used 6.2 cores, and their machines 13 with the tunnels. The client's own delay had a p99 of 9.

### A hundred machines

`--scale 10` is 24 million sensors, 5 million readings/s, and 200,000 queries/s, 160,000 of them on 1,000 devices.

| Cores a machine | Four-core clients | Commit | Run | Seconds | p50 | p99; target 25 | Failed queries |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 18 | `e408ad6` | No jump | 16 | 8.2 | 21 | 0 |
| 4 | 18 | `e408ad6` | One jump | 75 | 6.9 | **108** | 0.05% |
| 4 | 18 | `e408ad6` | Balancing off after the warm-up | 20 | Failed | Failed | 57% |
| 2 | 16 | `6d9a722` | One jump | 75 | 317 | **Failed** | 2.3% |

The jump's own second set that p99, with a p50 of 231 and all of the failures. The next second had a p99 of 27,
and the other 73 had 14 to 22. The line that became hot had 12 replicas after 0.5 s, and 48 after 0.8 s. The nodes
used 75 cores and 76 GiB, and a read of the clock took 4 ms.

With balancing off, p99 passed 100 in the third second, when the hot spot had under a third of its load. Every reading was still saved.

#### Growth

The highest rate with p99 under 100, in steps of 8 to 10 s, with a hot spot that does not jump. The
fleet and its readings are `--scale 0.1` for each machine.

| Machines × cores | Commit | Queries/s held | p99 there | Next step | Of linear; target 80% |
| --- | --- | --- | --- | --- | --- |
| 12 × 2 | `7152ae5` | 30,000 | 31 | 807 at 36,000 | |
| 100 × 2 | `e018909` | 75,000 | 97 | Collapsed at 100,000 | **30%** |
| 12 × 2 | `f096cf9` | 42,000 | 46 | 126 at 48,000 | |
| 12 × 4 | `f096cf9` | 125,000 | 33 | Not run | |
| 100 × 4 | `e408ad6` | 200,000 | 21 | Not run | Not known |

Both two-core runs on 100 machines came before a fix to the cache of rows, which the hot line's 1,000 changes a
second had defeated. Neither four-core run reached its limit: at 200,000 the machines were about a third busy.

### A thousand machines

At that time no load had been held on more than 100 machines. These runs are of older commits, and some ended without an audit.
The first three are from before `44c8699`, and so before [detours](detours.md). The last was made to test those.

| Machines × cores | Nodes | Load | Result |
| --- | --- | --- | --- |
| 100 × 2 | 1,000 | `--scale 0.1`, 2,000 queries/s, for 13 to 20 s | p50 18, p99 48 |
| 990 × 1 | 1,980 | None | Formed in 45 s, as fast as the nodes were started |
| 990 × 1 | 1,980 | `--scale 0.1`, 200 queries/s | **Most queries failed within 20 s** |
| 99 × 1 | 1,980 | 2,000 queries/s, with jumps | Formed in 11 to 14 s. p50 17, **p99 688** because of one stall of 5 s |

An idle node's upkeep did not grow. These are medians from before `44c8699`, and the last two rows sample one zone.

| Nodes | Machines | CPU, of a core | Private MiB | Peer connections | Messages sent a second |
| --- | --- | --- | --- | --- | --- |
| 100 | 100 | 0.50% | 7.2 | 8 | 7 |
| 1,000 | 100 | 0.49% | 8.5 | 7 | 7 |
| 1,980 | 990 | 0.47% | 8.7 | 7 | 7 |

At 1,980 nodes an idle keeper used 6% of a core, and 38% of its machine with the tunnels.
