# Keeping 2,000 gateways from calling one node

> **This design is gone.** [Hubs](hubs.md) replaced detours, and [servers](servers.md) replaced those.

## The problem

Any node takes any query, and asked the replica itself. With 1,980 nodes on one-core machines, the three
that held a hot range each owed a TLS handshake to the whole cluster at every jump of the hot spot, and
stopped answering. A gateway that sends one query a second also finds nearly every connection closed,
and the test network takes up to seconds to open a path between two machines that have not spoken lately.

## Options

| Option | Why not, or why |
| --- | --- |
| Send clients to few nodes | Works, and needs no code, but the default would stay all-to-all |
| Forward through the clock's relays | Their links are warm, but each relay would then call every data node over a cold one |
| A grid, by row and then column | Two hops, but 90 links a node at 2,000 nodes and 20 at 100, so upkeep grows. At one query a second they would go idle too |
| Forward over gossip's six links | Chosen. They are always open and already watched, and every node can compute the whole graph from the member list. It costs 5.7 hops at 2,000 nodes |

Only the last was built. The sender finds the path, so nodes that disagree about the members make no
loop. The first hop is random. That adds about one hop, and lets a retry avoid a dead node with no state.

On one 8-core machine, 1,000 gateways then served 500 queries/s with p99 11 ms. The last run there
without detours had p99 1 s, though much else had changed between the two.

## Three collapses

The rehearsal was 1,980 nodes on 99 one-core machines at 2,000 queries/s, ten times as crowded as
intended. Each run showed one reaction to slowness that made things slower. Figures are medians of nodes.

| Run | Seen | Cause | Change |
| --- | --- | --- | --- |
| 1 | p50 300 ms from the start. 17 router messages a read, 130 forwarded messages and 3 directory requests a second | The router forgets a peer's delay in a second, so every peer was expected to answer at once. Past 60 ms each call stalled, was probed and was repeated, times 5.7 hops | A stranger is expected to be as slow as the quicker recent answers. Directory requests pause 2 ms a node |
| 2 | p50 18 ms until the first jump, then 400 ms. One node had 942 connections | A pair connected after 16 messages, and probes counted. So a slow replica was dialled by everyone | Only a node that is busy in all dials, and answers never count |
| 3 | The same, from second 12. One machine accepted 400 connections a second, even after the load had ended | Every node tried a gossip suspect every four seconds. Its accept queue held 3,000 connections whose diallers had given up, so it never recovered | About 16 nodes try a suspect, and others reach it through its neighbours |
| 4 | p50 17 ms, and each jump passed within 4 s. One stall of 5 s, with slow clock reads, made p99 688 ms | Not found | |

After run 2 the wrong guess was that the dialling came only from the router. The machine that gave the
third cause away was not among the busiest, and showed only in a count of accepted connections.

## What it costs

With 198 nodes at 10 queries/s each, a node forwarded about 80 messages a second, four times what its
router sent. Under a partition most paths are broken until gossip notices, where a direct connection
would have worked at once.
