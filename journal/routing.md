# Routing: one loop for reads and writes

## The problem

A read and a write both have to get some keys served exactly once while ranges split and move and nodes
die. The code that does it must also run inside a seeded simulation.

## Blocking code on a scheduler, not a state machine

The plan was a deterministic core with a thin driver, as for the replica host. For the router that would
have meant a state for each step of a commit (prepare, wait, abort a blocker, decide, resolve) and of a
write (floor, chunks, settle, keep rejected readings), with the driver left outside the simulation.

Instead the router is ordinary blocking code that waits only through a small `Scheduler`. The
simulation implements that with `iter.Pull` coroutines. So it runs all of the router, the serving side
included, and a local read still runs on its caller's goroutine. Only this version was built.

## One errand

Reads and writes share `errand`: a set of missing spans, the calls in flight, and whom each round has
asked. A write is "tiled" like a read, which is what makes a late reply to a command that has since been
cut in two harmless.

A timeout cannot tell a dead node from a ten-second scan, so quiet calls are probed and the server says
whether it is working on them. The stall timer starts at the probe, so a node that was itself paused
blames nobody.

## Hedging

Six nodes, `shoal bench --scale 0.1 --query-rate 20000 --faults`, 14 s with four one-second pauses of
different nodes and one `kill -9`, on an otherwise idle 32-core machine, runs alternating (7058521, and the
same with `maxHedges = 0`):

| | Worst 1 s p99, ms | Whole-run p99, ms | Failed queries |
| --- | --- | --- | --- |
| No hedges, probes only | 21.5, 32.0, 15.8 | 11.2, 9.4, 8.6 | 0 |
| Hedges | 11.6, 10.9, 11.6 | 8.8, 8.4, 7.6 | 0 |

Probes alone already meet 100 ms, because a silent node's cost rises at once and few requests reach it.
Hedges halve the worst window.

Hedging had a side effect that only the simulation showed. A hedge wins after 4 ms and ends the call, so a
paused node never got as far as being suspected. Then, in the failover, a read that had used up its hedges
on parked replicas went to the paused node and waited 60 ms more. Over 30 pauses of 200 ms the four worst
reads took 112, 98, 86 and 82 ms. With the debt kept for the node instead of the call (0ad9ba4) they took
89, 30, 30 and 27 ms.

The hedge delay includes twice the usual work of the fragment, or every plant query would be hedged. That
was reasoned, not measured.

## Steering by load

Delay rises only once a queue has formed, so replies also say how busy the node is. Twelve one-core nodes,
`line-storm --scale 0.05`, 12,000 queries/s, idle machine (7058521, and the same with `busyAversion = 0`):

| | p99, ms | p99.9, ms | Busiest node over the mean |
| --- | --- | --- | --- |
| By delay only | 38.9, 29.6, 34.3 | 67, 56, 76 | 1.09, 1.09, 1.10 |
| By delay and load | 22.4, 23.9, 26.1 | 36, 43, 47 | 1.09, 1.09, 1.07 |

The guess was that it would even out CPU. It did not: the balancer had done that. It cut the tail by 30%,
so it stayed. At 20,000 queries/s both saturate, and neither is better.

A ready local replica always wins. Forwarding costs more than a small query does, and only one query in N
arrives at a given node.

## Cost

In a profile of six nodes at 10,000 queries/s and 50,000 readings/s, the router and its sends took 0.42 of
4.0 cores, leaving out the executor and the transport's readers. The largest part was the write system
call (0.11), and choosing replicas took 0.03.

## Two seconds

Each step first had its own 1.6 s. `shoal torture` then saw 2.3 s for a `UNION ALL` and 2.6 s for an
`UPDATE`, when one step waited and succeeded and the next failed. Putting the start time in the snapshot
fixed the first but not the second. It now travels in the context, and in read requests. A third round
found 3.9 s: when one of two dead ranges came back late, the other's trouble counted as new, and a statement
past 2 s was taken for a long one and got all its patience again.

The first scripted test of a lost majority got `40003` where `58000` was true: the loop sent one more
attempt and then gave up with it in flight. It now decides before it sends, and probes a node that has
long been quiet before trusting it with a command.

## Probes overtake large messages

On 14 separate machines, preloading a new cluster failed hundreds of times with no fault, and a node sent
1,900 router messages a second for 150 requests. Loopback had never shown it. Large commands take the bulk
connection and probes do not, so the leader said that it had never heard of a command that was still in
the queue. After 60 ms the command was sent again, into the same queue. A node that answers now buys a
large message a second, old calls are probed less often, and bulk loads keep going while a leader accepts
their commands. The cause was found by reading and reproduced in the simulation. The first fix gave that time
to every heavy read, doubled at each stall, and `shoal torture` saw a query wait 10 s for one lost request.

On 100 machines the first leader then still sent 139 messages a second to each gateway, for about 30
requests: one probe for each waiting call. Any answer from a node now stands in for those probes. At first
any message did, and a node that could send but not hear then looked alive for as long as it had requests of its own.

At 1,000 nodes it was the retries. When three holders of a range fell behind, each gateway sent 76 messages a
second for 2.6 queries, the holders spent their time on packets, and Raft never caught up. Probes are now paced
for each peer, light reads are not canceled, and a replica holds a read longer as the trouble ages instead of
being polled. In the simulation a read of a stuck range went from 60 messages to 15.

## The rules in detail, as of 0.6.0

### Choosing a replica

A read works in rounds. In each, the `Chooser` names the best node that has not been tried for some keys. When none is left, the next round begins after a pause.

A *light* read, which is a dashboard's usual kind, goes to the first of these that exists:

1. The node's own copy.
2. A server's [standing copy](../docs/internals/servers.md#standing-copies).
3. The replica with the lowest recent delay and load, favouring the node's own zone.

A *heavy* read, of the whole fleet or a long window, uses a local read replica or is spread over all replicas. A streamed result has one request in flight, in key order.

Two kinds of read prefer the leader. One is of a range that [closes on demand](../docs/internals/replication.md#stamps-and-the-lead), since any other replica would have to ask the leader.
The other reads over 15 minutes of many devices, so that only one replica caches that history. Past 125 of those a second, a node spreads them again.

### Slow, dead and lagging nodes

| Event | Response |
| --- | --- |
| A replica has not closed the stamp | It asks its leader to close it, and holds the read, since another replica is seldom further ahead |
| A light request takes three times the usual delay, plus twice its usual work | It is hedged: another replica is asked too. If that wins, the first node is avoided for up to 2 s |
| A request is quiet for 30 ms | The node is probed. One that says it is working is waited for, however long it takes |
| A probe is answered slowly | Heavy reads, which are not hedged, go to quicker replicas |
| A probe goes unanswered for 30 ms, or the connection breaks | Another node is asked, and this one gets only probes until it answers |
| A replica's storage fails | Another is asked. An internal error reaches the client only if two replicas give it, or the only one |

Trouble must not multiply messages, so a node has one **retry budget** for all its retries, hedges and probes. Ten first attempts pay for
one, and following a split, a move or a new leader counts as a first attempt. A request that finds the budget empty waits, or ends with `53000` if an overloaded node
refused it. `shoal_router_denied_total` counts these.
