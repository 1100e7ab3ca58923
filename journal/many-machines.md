# Runs on many machines

> **Partly replaced.** These runs had hubs, which [servers](servers.md) replaced. [Later runs](where-the-time-goes.md) compare the two.

## The questions

One machine cannot say what happens when packets have a real cost. [Two questions](standing-copies.md) were left for separate ones:

1. Do jumps and a zone's loss stay under 100 ms in every second? 90 one-core machines can tell.
2. Does the design hold at 1,000 machines, and at ten times the load? Twelve four-core machines first say how many that takes.

A third came from the answer to the second. The sizing guide recommends twelve four-core machines, which had only been run calm. Do they hold `veltra` while a machine, and then a zone, is gone? Local nodes share their cores, so losing some of them loses no capacity.

A fourth followed the fixes to what the 492 machines showed. Are jumps without a zone, and its return, now quicker on 90 one-core machines than in set C? The cause was voters that ran out of their one core on packets, which one machine does not show.

`scripts/machine` made every run. Each is one run on a new cluster in three zones, with four-core clients and no TLS. Times are in ms.

## The machines

They were virtual, and shared their hosts with other tenants. Packets went through tunnels that took the machine's own cores, about 115 µs each, in or out. That was half of all that a one-core machine did.
A round trip took 2 to 3 ms. The hosts also kept machines waiting: in the first set of 90, a fifth lost 20 to 60% of each second for minutes, while half lost 1%. Later sets were calmer, so runs compare well only within a set.

## One-core machines

Two nodes each, `--faults`, and a sudden jump every 20 s. A zone was cut off at second 67, for 35 or 40 s.

| Set | Code | Load | p50 | p99: a typical second | A jump | The cut; the return | Failed | Moves |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | `1c3e3e9b` | | | | | | Never began: two clients gave up before the cluster was founded | |
| A | `aa28e93` | 0.3, 20,000/s | 815 | Overloaded | | | 15% | 507 |
| A | `1c3e3e9b` | The same | 32 | 150 | 2,400 to 4,200 | 1,100 to 4,300 throughout | 0.1% | 610 |
| A | The same, with standing copies | The same | 80 | Overloaded | | | 10% | 548 |
| A | The same | 0.15, 8,000/s | 30 | 170 | Not above that | Over 1,000 for 4 s; up to 1,278 | In the power cut that followed | 196 |
| C | `91f65453` | 0.15, 8,000/s | 15 | 45 | 46 to 130 | 118; 114 | 9 | 150 |
| C | The same | 0.3, 20,000/s | 18 | 45 | 270 to 1,100, and once 2,900 | 291; 614 | 15 | 314 |

The audit found every acknowledged write in each, also after all 90 had lost power. `aa28e93`'s run reported three wrong answers: counts too high by one, in windows that began at `now()` less ten minutes.
A client's clock was 75 ms ahead a minute later, and the check allows 100. That fits [what was seen before](jumps.md#wrong-answers-that-were-not), and is not proved. The generator now takes the store's time.

### Wrong guesses

**That the seconds-long delays were the store's queues.** I asked for earlier refusals. But the store's own log of slow statements showed 100 to 300 ms. The rest was the wait for one of the generator's connections, of which it opens enough for 25 ms a query.
Once the mean passes that, its queue grows without end. So set A exaggerates, and favours whichever design had the lowest median. Later runs had `--connections` for 100 ms or more, and the summary now shows that wait.

**That the new code was far worse than the old.** I had compared it with figures from other machines. On the same ones, the old was worse still.

**That links should be paced when machines are busy.** It would halve the router's packets on 90 machines, for 10 ms more at each hop. But a link of 1,000 machines, or of 60 four-core ones, carries a message only every 50 to 150 ms, so nothing would be gathered. It was not built.

### What the runs showed

| Seen in set A | Change |
| --- | --- |
| Machines that their host kept waiting were hubs, relays and leaders like any other | A node gossips that share of its time, and those roles avoid it |
| 300 moves in 70 s with no fault. A busy machine gave a voter away, the other two followed, and its cell was then refilled for size | Relief goes only to a cell that is quieter as a whole, and a relieved node is not refilled |
| A zone's return took twice the moves of its loss, within 20 s. A voter that stood in for the zone drew the others into its cell | It does not, and each core takes back ten voters a minute |
| Standing copies cost 17,000 messages a second for 8,000 queries | They idle until they are read |

The simulator did not know uneven machines. With them it showed the same, on 90 nodes with 96 ranges and three seeds:

| | Before | Whole cells must have room, and the new rules for leaders and zones | With the limits on relief too |
| --- | --- | --- | --- |
| Moves after the first load | 638, 138, 24 | 102, 50, 8 | 12, 21, 14 |
| Ranges with a needlessly slow leader | 21, 7, 9 | 0 | 0 |
| A zone's return: moves, and the most in 5 s | 335, 190 | 127, 19 | 122, 17 |

## Four-core machines

One node each, with two minutes preloaded, at about `c5fd6ea7`. The generator had its default connections, so steps with seconds of delay show its queue.

| Machines | Scale | Queries a second: p99 in the worst 10 s | A jump's second | The nodes' cores |
| --- | --- | --- | --- | --- |
| 12 | 1 | 20,000: 32. 40,000: 41 | 50, 74 | 8.7 to 10.5 |
| 12 | 2 | 40,000: 72. 50,000: 120. 60,000: 469. 75,000: 229. 90,000: failures | 137, 200 at the lower rates | 13.6 to 16.8 |
| 60 | 10 | 100,000: 244. 150,000: 3,883. 200,000: 2,114. 250,000: failures | 395, 414 | 61 to 74 |

At 60 the machines were half busy, and the median was 22 to 25, of which the clock took 15. Its rounds were paced at 8 ms at a node and again at its relay, and nearly every round of a relay needed a second.
In a jump all nodes copied the range before it was split, five lines in place of one.

With both changed, 72 machines ran `91766ba0` at `--scale 10`, with enough connections. Their hosts were busier than those of the 60.

| Run | Result |
| --- | --- |
| 200,000 queries a second, `--faults`, a zone cut off for 40 s, then a power cut | A median of 21 and a p99 of 108 in a typical second. Jumps gave 639, 700 and 4,456. Without the zone the rest were overloaded, and they had not caught up when the power went 40 s after its return. 2.1 million queries failed. The audit found every reading |
| Steps of 30 s, with no faults | In the worst 10 s: 70 at 100,000, 309 at 150,000, and 2,818 at 200,000. 3,373 queries failed in all |

The clock was still the largest wait of over half the slow statements. A machine sent 3,400 messages a second for 3,400 requests, and was 55% busy. No standing copies were kept, so each jump waited for copies. Nothing more was traced.

### Twelve, with faults

`83e0193f` ran `veltra` for 215 s with `--faults`, and a sudden jump every 20 s. The hosts were busy: half the machines waited for 0.4 to 1.1 of their four cores.

| When | p99 in a typical second | Seconds over 100 |
| --- | --- | --- |
| Before any fault, 50 s | 73 | Ten, up to 210 at a jump |
| A keeper's machine loses power, for 18 s | 34 | A jump, 147. The loss itself gave 45 |
| A zone is cut off, for 60 s | 50 | The cut, 142; later 139, 195 and 102 |
| It has returned | About 48 | None |

So eight machines hold the load, and the faults cost less than the hosts did. Two of 4.3 million queries failed, probably while connecting to the lost zone. The audit found every reading.
There were 219 transfers of leadership and 154 moves.

## 492 one-core machines

No more than 500 machines could be had, so each ran four nodes: as many as 1,000 with two. The load was all of `veltra`, with `--faults`. A zone was cut off for a minute, and a minute after its return all lost power.

| Run | Code | Typical second | Jumps | The cut | The return | The power cut |
| --- | --- | --- | --- | --- | --- | --- |
| D | `dc666ded` | 40 | 1,171, 1,573; without the zone 2,400 to 3,500 | Up to 200 between jumps | **Nothing was answered for 70 s** | The generator had given up, so no audit |
| | With the first fix | | | | | Begun twice. First the generator could not connect to the seed, which the joining nodes swamped. Then it was stopped for newer code |
| E | About `83763067` | 45 | 778, 59, 253; without it 176, 67, 72; then 180, 173, 65 | 99, and once 171 | Four seconds of 600 to 1,460 | Back in 20 s, but **seven ranges refused writes** until the run ended 80 s later. No audit |
| G | `6e8da126`, on other machines | 50 | 69, 72, 57; without it 1,524, 3,195, 221; then 121, 795, 87 | 791, and then about 115 | Up to 651 | Back in 20 s. One jump 15 s later failed queries. The audit found every reading |

D's and E's figures are those of one client in six, since the runs ended early. Three faults showed only at this size, and two of them fed themselves:

| Fault | Cause | Change |
| --- | --- | --- |
| Jumps took a second, with standing copies ready | Each of 140 hubs sent its first few reads, and its hedges, to the range's leader. That stalled for 300 ms, and the copies needed it to close their stamps | Hubs turn to the copies sooner, and spare the leader |
| The clock stopped for good | The returning nodes swamped a keeper that was also a seed, just as the keepers changed. Then every hub asked all the keepers, at full pace, and they never caught up | Few nodes may ask the keepers, unanswered rounds slow a node down, and sound keepers are not changed at once |
| The meta range elected no leader | Every node had logins to record, and asked each voter again every 20 ms. Three of those voters also held the seven ranges | The pause grows with the nodes and the failures. On 120 local nodes with no meta majority, a node's messages fell from 94 a second to 6.7 |

The last cause was found by reading, and shown on one machine. That it was the only one on the 492 rests on run G.

## 90 one-core machines again

Run H had `ae8b0920`, with those fixes, and set C's higher load. The machines were others, so it is no fair pair. A zone was cut off for 60 s.

| | Typical second | Jumps | The cut; the return | Failed | Moves |
| --- | --- | --- | --- | --- | --- |
| Set C | 45 | 270 to 1,100, and once 2,900 | 291; 614 | 15 | 314 |
| H | 50, and 62 without the zone | 143, 103; without it 196, 266, 1,020; then 532, 250, 276 | 247; 230 | 5 | 206 |

The audit found every reading. So the answer is quicker, but not under 100. In the last jump, slow statements waited mostly in the queues of the nodes that answered them. Why jumps are slower after the return than before the cut was not traced.

## What is left

- Jumps while a zone is gone, and the first seconds of its loss and return. E and G differ more here than their code does. [G was traced later](zone-loss-traced.md).
- A write waits 100 ms on one-core machines.
- Leadership follows stolen time, which changes within ten seconds: 72 machines made four or five transfers a second. What that gains by itself was not measured.
- Ten times the load.

## The rules in detail, as of 0.6.0

### Gossip

| | Up to 16 nodes | Larger |
| --- | --- | --- |
| Heartbeats go to | Every other, twice a second | Its two neighbours in each of three hash rings, once a second |
| A silent neighbour is suspect after | 1.5 s | 3 s |

False alarms stretch that time by up to 12 s. A suspect is dead after `--dead-after`. Failover does not
wait for either: [replicas](../docs/internals/replication.md#failover) watch each other. A dead node is [demoted](../docs/operate/recovery.md#when-a-rebooted-majority-waits) if no dial of it has been taken or refused for as long.

A node stops renewing its heartbeat, and so becomes suspect and then dead, if it hears nobody or has lost its links to half the members. Above 16 nodes it finds
that out within a minute by polling up to 32 others, of which 24 lost ones are enough. It is live again once its links are back.

A node that was cut off comes back suspecting sound nodes. Those suspicions count only if they stay unrefuted for 20 s.

A heartbeat carries news of liveness, of nodes that wait for a missing one, and of loads that have changed by a quarter. That crosses 1,000 nodes in about 5 s. The other figures in `shoal.nodes` can be minutes old at that size.
A node that is down is tried by about 16 others every four heartbeats.

#### Connections

A connection is made on first use, and closes after one to two minutes without traffic. Besides its neighbours in gossip, a quiet node connects only to three [servers](../docs/internals/servers.md) of each share.
A server connects to its clock relays, a few other servers and the nodes that hold data. Those also connect to their ranges' other replicas.

Nodes learn of ranges [mostly from replies](../docs/internals/routing.md#the-directory), and space their requests to the meta range so that it gets about 500 a second in all.
