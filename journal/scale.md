# What broke first at each size

Steady-state upkeep was flat from the first try: about 7 messages a second, 7 connections and 0.5% of
a core for an idle node, at 100 nodes and at 1,980. Everything that broke was a reaction to slowness
that made things slower. `docs/sizing.md` has the figures, and describes the machines.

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
was not repeated, because the machines could not be had. So what breaks first there today is not known.
