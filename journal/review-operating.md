# Trying an operator's work

The manual was followed on clusters of 19 to 24 nodes on one busy machine, under 3% of `veltra`'s sensors and 400 or 500 queries a second, with `--faults`. No answer was wrong, and queries failed for good only in the last trial.

| Tried | Result |
| --- | --- |
| A writer, and a reader at each node, while hubs with standing copies were paused, killed and drained, and a zone was killed | None of 89,000 reads missed an acknowledged write |
| `--pass-clients`, with the hub paused or killed | New connections were served, about 130 ms later beside a paused hub. Those that it had been passed ended or paused with it |
| A zone killed, and another time cut off, for 35 s | Every range was repaired meanwhile. The worst second's p99 was 45 ms |
| Adding nodes; draining a hub, a keeper, a dead node, and five nodes at once to go below 17 | Each drain took under 4 s. Unknown and malformed ids got clear errors |
| A renewed certificate, half of one, an empty `ca.crt`, and the four steps to a new authority | Each did what the manual says, with no restart |
| 27 random kills, pauses, emptied disks, drains and one-way or whole cuts of a zone, on 19 nodes with `--dead-after 6s` | None of 144,000 reads was stale, and all ranges ended sound. Four cuts failed 5,315 queries, as below |

These were found and fixed:

- Nodes that were replaced on their machines stayed dead and counted as an outage, so three of 19 would have kept ranges in their cells for good.
- From 17 to 24 nodes, a zone's loss [ended all hubs](zone-loss-traced.md).
- `shoal local` forgot its zones when it was reopened without `--zones`.
- With one of three zones down, `shoal status` said to use three zones. It also printed backslashes before quotes.

These are left:

- Repair around a lost zone puts two voters in another, and they move back only from 30 s after its return. The four cuts that failed queries took that other zone before then, so ranges lost their majorities. The manual now warns of it.
- For about a second after `shoal drain` returns, other nodes still show the node as draining.
- A reopened local cluster lists its drained nodes in `cluster.json` with the id 0.
- `shoal torture --scenario hubs --seed 496115199` failed at a load average of about 130 on 16 cores. A message of three definitions, each of which took about a second, twice used up its 2 s and got `53000`. On eight idle cores that seed passed, in one run.
