# Losing a zone, on real machines

## The problem

Query p99 should stay under 100 ms in every second while one of three zones is cut off, is repaired around and returns. That had only been emulated on one machine, where repair took it to 1.8 s.

## On 11 two-core machines

Fourteen were wanted, and 11 could be had, in zones of four, three and four. Their round trips took 2 to 3 ms, a packet cost about 100 µs at each end, and the slowest lost up to 16% of its time to its host.
The zone of three was cut off. Each row is one run of `shoal bench --faults`, and gives the range of the seconds' p99 in ms. No finished run had a wrong answer.

| Scale | Connections | Cut by | Healthy | Cut off, before repair | Repair | After it | Zone back |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 500 | | About 55, once a minute's backlog had gone | | | | |
| 0.6 | 300 | The network | 41 to 586 | 430 to over 1,000 | 230 to over 1,000 | 62 to 995 | |
| 0.7 | 1,500 | The nodes | 57 to 268 | 71 to 537 | 122 to 995 | 65 to 922 | 92 to 799 |
| 0.5 | 1,000 | The network | 52 to 334 | 110 to 901 | 134 to 795 | 45 to 255 | 43 to 328 |

The target was missed, and already by the healthy cluster. When all zones were parted for 13 s in the third run, p99 was back at its usual 100 ms in the seventh second after they were joined.

I had expected repair to be the trouble. It hardly stood out. These did:

| Seen | Cause | Change |
| --- | --- | --- |
| At half the load, the machines were still 60 to 90% busy, half of it in the kernel | Packets: 36,000 a second between nodes, of which 16,000 were the clock's. Rounds go as fast as they are answered, so they do not fall with the load | [Coarse answers](clock.md#coarse-answers), which save about a fifth |
| A read of the clock took 26 ms while the zone was cut off, and 12 before | Two of five keepers were gone for 20 s, so every round waited for the slowest of the other three | A keeper is replaced after a few seconds. That costs one sealing for each restart of a keeper's machine |
| p99 followed the slowest machine | It gets its share of the clients whatever it holds | None |
| With the default connections, queries queued in the client | There are enough for a mean of 25 ms, and a zone takes its share of them along | None |

The changes were not measured together on the machines.

## Repair

One core a node makes repair show. `CORES=1 scripts/bench-zone --scale 0.3`, with five minutes of readings and a cut of 40 to 70 s, on 16 cores that nothing else used:

| Ranges that a node repairs at once | Worst second from the cut until 25 s after the return | Seconds over 100 ms | Repair took |
| --- | --- | --- | --- |
| 4, before the changes above | 196 | 7 | 10 s |
| 4 | 159 | 3 | |
| 1, and none while another voter arrives | 89 | 0 | 10.5 s |
| 1 (chosen) | 120, after repair had ended | 1 | 10.2 s |

These are single runs. Repair took no longer, since transfers already share a sixteenth of a node's cores: four at once only bunched the installs, the catching up and the changes of members. The third row was not kept, because
moves for load could then hold repair up without end.

A returning node's stale replicas were my other suspect. In the simulation, reads through such a node took at most 19 ms, so nothing was changed.
