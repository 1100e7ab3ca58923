# A jump of the hot spot, on small machines

> **Partly replaced.** On small machines [servers](servers.md) now have their copies before a jump. Elsewhere a jump still loads copies as it does here.

## The problem

With [followers](followers.md) and [hubs](hubs.md), hundreds of one-core machines carried the full load, but every jump of the hot spot failed
queries for 2 to 8 s. The target allows 2,000 slow queries in 10 s. If 16,000 queries/s arrive over 5 s, that many have come after 1.1 s. Three
one-core voters have room for about 1,500 a second, which is reached after half a second. So a hundred copies must exist well within a second.

I first guessed that bytes were the trouble, and meant to send the wanted sensors first. But a hot line's queries touch all its sensors, and its blocks
are packed already. Traces of every subscription and chunk showed that most of the time passed before any byte was sent.

## Before

At `9452fe4`, with 30 s preloaded and the whole hot spot jumping at once:

| | 287 machines | 910 machines |
| --- | --- | --- |
| p50, and p99 in a typical second | 27, and 45 to 65 | 28, and 42 to 55 |
| p99 | 2,441 | 4,096 |
| Failed queries | 0.49% | 0.65% |
| A jump passed in | 4 and 6 s | 2 to 8 s |
| The nodes' cores | 50 | 62 |

Of 60,000 queries/s, 48,000 were answered. With a zone of the 910 cut off, the worst 10 s had p99 430. The benchmark could not yet spread a jump over 5 s, so these
compare with the later sudden jumps only, which were on fewer machines.

## Steps

All runs are on 89 one-core machines with two nodes each, at `--scale 0.3` with ten minutes preloaded, one run each. A line's snapshot was 3.5 MB.

| Step | Seen | p99 in a jump's worst second |
| --- | --- | --- |
| A standing tree (`ac6c96c`). Each hub had asked a swamped voter, been redirected up to three times, and dialled each candidate twice. Now it has a fixed parent, over open links | At 1,600 more queries/s each second, hubs subscribed from 0.3 to 1.5 s, each after a dozen reads of its own. Voters declined 50 times. Late comers caused new exports. One voter took 0.5 s for its first 2 MiB. The last copy came after 1.5 to 2.5 s | 119 to 676 |
| The voter invites the whole tree, inner nodes are no hubs, the export starts with one chunk, and small holders keep one line a range (`aee1f9a`) | At 3,200 more each second, which is the full load's ramp, everyone had subscribed after 0.15 to 0.25 s, and had a copy after 0.6 to 0.95 s | 95 to 160 |
| The same, and the whole hot spot at once | Copies after 0.35 to 0.65 s. No query failed | 281 to 446 |

The second step changed four things together, and they were not measured apart.

## Options that were only reasoned about

| Option | Why not |
| --- | --- |
| A few hubs follow, and the others ask those | Chunks are passed on as they come, so the last level is done almost as soon as the first. It would add a hop, and cold links between all hubs |
| Hubs notice the rise themselves | One hub of a hundred sees three reads when the voters have seen three hundred. A page of panels looks the same |
| Invite only on a sudden rise | Dropping the copies of a warm range is a sudden rise at its voters, so it would be copied again and again. A level with a lower level for keeping the copy is stable |
| A narrower tree | Snapshots would be quicker, since sending one copy took about 60 ms of a machine. But every entry would take more hops, for as long as the range is hot |
| Compress the snapshot | The readings' noise alone is about two thirds of it |

## Between jumps

Some machines were three times slower than others, and the host throttled any that was over 70% busy. Those few made the tail.

| Seen | Cause | Change |
| --- | --- | --- |
| Nine copies on each hub, and p99 of 60 to 100 | One chance burst in 10 s kept a copy | Each read pays for a while, so only a lasting rate keeps one |
| The busiest hubs were at 75%, and the mean at 40% | Every hub had equally many nodes | Some of a busy hub's nodes prefer their second (`26814b4`). The worst 10 s then had p99 56 |
| A second with p50 81, long after a jump | All copies of the hot range were late together, while two holders were throttled. Hubs hedged their own clients' reads to its voters, 1,600 a second | Those reads stay on the copy too. A followed range is led from its quietest machine |
| Holders sent 500 Raft frames a second | I suspected heartbeats. They were 7% | None here |
| Hedges to a second hub left after 54 ms, where a read usually took 15 | The rule was made for replicas, whose delay varies more | Half the multiple (`3ce5e09`). One run each showed no clear difference |

## 60,000 queries a second, on 276 machines

| Run | Hubs and feeders | Copies on a hub | p99 in two steps of 30 s | Failed queries |
| --- | --- | --- | --- | --- |
| First | 166, some on the machines of data | 19 | Failed, and 2,933 | 32,800 |
| `445fefa`: an invited copy needs twice the reads, roots gather entries for 6 ms, and hubs take only spare machines | Not counted | Not counted | 260 and 157 | 4 |

In the first, a feeder sent 2,400 frames a second. A range that the whole tree follows costs about two cores there, whatever its reads. On the cost of
messages alone it would need some 2,500 queries/s. It is invited far below that only to protect its voters.

What remains is single slow seconds. Some come as the number of hubs grows, when nodes change hubs and new hubs load copies. In others every copy
of the hot range is late together for about 200 ms, and a throttled leader is the suspect. Neither is proved.

## Wrong answers that were not

One run reported 84 wrong answers: counts too high by one, in windows that began at `now()` less ten minutes. The ten examples came from two relays, which take the keepers' median as it is.
A node started on one client's machine showed that machine 104 ms ahead of cluster time, and the benchmark allows 100. The virtual machines had drifted apart in half an hour.
I left the allowance alone and set the clocks before each run, and it did not recur.

## Four-core machines

On 58 of them, a sudden jump of 93,000 queries/s passed in about half a second, and failed no query. One trace showed a snapshot of 14 MB: the invitation came 0.14 s before
the split that would have cut it to one line. The steady p99 of 30 to 60 was not traced. Every node there has its own clients, so the relays of the clock were the busiest machines.
`docs/sizing.md` has the figures.
