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
load on one machine was not run again after the last of these fixes; its last p99 was 1 s. That
run's audit found two readings too many, which were two test writes sent to that line by hand.

## 14 machines

Packets, not queries, were the cost: a machine was 80% busy while the process used 40% of it. Keepers
saturated first (`clock.md`). Bulk loading raised false alarms, and the router resent large commands
that its probes had overtaken. Full `veltra` did not hold.

## 100 machines

The first attempt never finished loading, because 99 gateways retried into the one range of a new
cluster. Then the leader spent 13,000 messages a second answering a probe for each waiting call.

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
   A start all at once remains unsolved.
2. **The clock.** Under load no read was served at all, and three machines, at least one of them a
   keeper's, stopped answering. The likely cause is that nodes still turned to the keepers after
   700 ms, all together. Deeper nodes now never do, and 8 relays ask the keepers instead of 16.
3. **The replicas.** With that fix, queries and writes were answered, at 100 ms and more, but most
   queries were failing within 20 s, and other machines stopped answering. The few one-core nodes that
   held data, each called by every other node, are the suspects. The run ended there, undiagnosed.

The next step is probably to bound how many nodes call one replica, by relaying requests as the clock
does, and to spread a new cluster's ranges before its load arrives.
