# Two thousand nodes that start at once

The seeds in a `--join` list are starting too, so the whole crowd meets the founder. The test is 1,980
nodes, with a one-core machine for the founder.

| Design | Result |
| --- | --- |
| One Raft entry and one copy of the member list for each join | 137 nodes ever joined. The replies timed out together |
| Admit four at a time, and refer the rest to other members | Under 900 after a minute. Each refusal wasted a handshake, and each referral was a new caller of the meta range's leader |
| Refuse nobody. All that are waiting share one entry and one compressed answer | All joined in 42 s. The founder's process used under a tenth of its core, and the rest went to sending some 200 MB |
| The same, but only two of a party get the list, and each passes it to eight | All registered in 8 s, and were live after 11 to 14 s, in three runs |

The first two ran on 990 machines, and the last two on 99. The guess for the third was that encoding the
list was the cost, and that compression would make sending it free. Sending was the cost. Compression
went again with the fourth.

The third also crashed 3 of the 1,980 nodes. Where a start took over 200 ms, the clock's first round
asked gossip for a route before gossip existed. The same first round had been sending every starting node
to all five keepers, because relays were chosen only later.

## The rules in detail, as of 0.6.0

### Joining

A restarted node greets its `--join` addresses, and does so again whenever it cannot reach some node. Above 128 nodes, it does so only if its address has changed or it is cut off. Each greeting passes on the addresses that both ends
have learned, so a cluster comes back even if all its addresses have changed, in any order of starts.
