# Failover by node pair

## The problem

Queries must stay under 100 ms when a leader dies. Readers have 35 to 55 ms of closed stamps in hand,
so a new leader must close within about 145 ms. Raft's own timeouts are random, need a heartbeat for
each range, and draw from `crypto/rand`, which a seed cannot replay.

## What was built

Followers are never ticked. Nodes watch each other, and every frame counts as a heartbeat. A frame also
says whether its sender hears the receiver, because a leader that can send but not receive looks healthy
otherwise. Voters campaign in an order that all can work out. Pre-votes are filtered by the host, not by
the library's lease, which counts ticks.

Simulated, with 0.2 ms links and syncs of up to 1 ms, worst of 30 seeds:

| The leader | New leader after | A reader waited |
| --- | --- | --- |
| Loses power, is paused or is cut off | 81 ms | 23 ms |
| Can send but not receive | 141 ms | 83 ms |
| Has its connections closed | under 10 ms | |
| Stalls for 120 ms, 100 times in 20 s | 6 elections in 3 ranges in all | |

## Slow leaders

A node takes its quickest sync and its quickest round trip in 800 ms as its lag. The quickest ignores
spikes, and peers that are slow themselves. A leader with three times a voter's lag hands over.

I expected that to be enough. The cluster simulation showed query p99 at 155 ms for the two seconds
after a leader's links gained 50 ms each way: the window, then 400 ms, took twice that to turn, and the hand-over
itself crosses the slow links three times. So followers now act. One that finds its leader over 40 ms
away, and a majority three times nearer, campaigns. Comparing with the majority matters: measured
against its nearest peer, a follower in a remote zone would depose every leader.

The first version of that made things worse (readers waited 222 ms). Both followers saw it in the same
tick and split the vote, and the balancer could hand leadership straight back, because the slow node's
own report came late. Now the lower id goes first, and no transfer goes to a far node. The p99 is 46 ms.

## Congestion

On 14 two-core machines a bulk load filled the links, and each node had about 150 false alarms in three
minutes, with no fault at all. Only readers need a quick failover, so a peer that shares no range being
read now gets 400 ms. I also added the peer's recent highest round trip to its limit. That was wrong: a
node that has just stalled measures long round trips to everyone, and in simulation the slowest read past
stalling nodes went to 156 ms. With the shortest round trip of the last second it is 84 ms. These two
changes were checked in simulation only.

## Under starvation

On a machine with a load average near 90 on 32 cores, one full-scale run had 71 false alarms and 233
elections on one node, and refused some requests for want of a majority. No answer was wrong. Patience
stops stretching at 1 s, since past that a dead node would hold up its ranges beyond their deadlines.

## The rules in detail, as of 0.6.0

### Failover

| Event | Response |
| --- | --- |
| A connection breaks | The peer is suspected at once |
| A peer is silent, or says that it cannot hear | Suspected after 60 ms plus a round trip if they share a range that closes ahead or keeps a reader waiting, 400 ms if it is otherwise in use, and otherwise 3.5 s |
| A leader is suspected | Its voters campaign in an agreed order, 32 ms apart. One that still hears the leader refuses |
| Many readers wait for a leader that has been steady | A voter campaigns after 32 ms of silence, at most every 2 s |
| A suspect returns within 2 s, or a peer nearly times out | Its time limit grows, up to 1 s, and then slowly shrinks. A steadier voter campaigns against it without waiting that long |
| Hundreds of ranges are affected | A node holds 64 elections at once, and tries to replace 32 live leaders a second after the first 64. Ranges that are being read get more. No campaign or mark is repeated before its answer is due |
| This node was stalled | That time counts against no peer |
| A leader's disk or network is three times slower than a voter's, and over 20 ms | Leadership moves to that voter. For a disk, the range must just have committed quickly without it |
| For 2 s a leader has reached fewer voters than another voter does | The same, and the balancer cannot move it back meanwhile |
| A leader has had no majority for 2 s | It steps down. It refuses writes from the moment that it suspects the majority |
| The node is told to stop | It hands over all leadership, and saves every range |

A replica with a slow disk still applies and serves what the others have committed.
