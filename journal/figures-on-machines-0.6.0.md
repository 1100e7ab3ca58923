# 0.6.0's final code on separate machines

The [earlier runs](where-the-time-goes.md) were single ones, of four different commits, and none ran beside 0.5.0.

## The questions

1. Do the twelve four-core machines that the guide recommends hold `veltra` through each fault on the final code, three times, and how does 0.5.0 do on the same machines?
2. Did pacing the reads that [fall back on voters](falling-back.md) calm a zone's return, and the first load of copies? It was shown only in simulation, and only hundreds of servers crowd three voters.
3. What do five times the load on 36 machines, and ten times on 108 through a zone's loss, cost on the final code? One machine cannot generate either.

## How they were run

All are `a8289c91`, by `scripts/machine`, in three zones, with a sudden jump every 15 s (20 s above Veltra's load). What changed after that commit is dead code, Kafka, and four small fixes that these loads do not reach.
Times are in ms, and stolen time is that of the median server and the worst. No answer was wrong, and every audit that was reached was clean. Every run that was begun is here.

## Twelve machines, beside 0.5.0

One client served both releases, with `--pool --faults`, on four machines. A machine was cut off at second 30, its zone at 55, and all returned at 90 of 120.

| Build | Connections | Stolen, % | p50 | A typical second | Worst 10 s | Worst second: calm; a machine cut; its zone; back | Seconds over 100 | Failed | Write p99 | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0, with the faults 12 s later | 500 | 9, 26 | 20 | | 4,063 | 4,112 in all | | 28 | 233 | 10.5 |
| 0.6.0 | 500 | 19, 48 | 22 | 96 | 1,720 | 483; 176; 1,745; 729 | 57 | 0 | 397 | 10.2 |
| 0.6.0 | 1,600 | 14, 46 | 13 | 58 | 90 | 78; 161; 72; 78 | 2 | 0 | 186 | 9.8 |
| 0.5.0 | 1,600 | 16, 44 | 26 | 86 | 328 | 147; 340; 385; 126 | 44 | 0 | 276 | 11.5 |
| 0.6.0 | 1,600 | 10, 51 | 13 | 64 | 140 | 114; 115; 297; 101 | 6 | 0 | 223 | 9.8 |
| 0.5.0 | 1,600 | 13, 27 | 17 | 71 | 281 | 330; 114; 383; 199 | 31 | 0 | 182 | 10.9 |
| 0.6.0 | 1,600 | 17, 39 | 18 | 70 | 827 | 83; 115; 1,163; 79 | 19 | 0 | 2,703 | 10.2 |
| 0.5.0 | 1,600 | 11, 33 | 14 | 49 | 140 | 105; 83; 206; 100 | 3 | 0 | 158 | 10.6 |

The ranges overlap, so only the cores are a clear gain. The third run's slow seconds after the zone's loss were not traced.

The first two runs waited for connections. The default pool lets a query take 25 ms, a zone's loss takes a third of it, and a query took about that 17 ms here. Some of the generators' hosts were also a third stolen.

## 489 one-core machines

**The first load stood still in the first run.** Eight generators sent 1,024 posts of 20,000 readings at once, where the last good run sent 768. After 6 s nothing more was saved for 85 s, and the generator gave up.
The machines were 70% idle, and two were full. Those two and a third, each a voter, answered over 2,100 router messages a second, and the balancer found one large range without a leader. A second load onto that cluster was ended after 16 s of posts.
Large writes take turns only within a node, and here nearly every post came through another node. So [that fix](where-the-time-goes.md#the-first-load) moved the cliff and did not remove it. The option that remains is for a busy voter to tell senders how long to stay away.

My wrong guess was the hosts, since `machine_stolen` averaged 0.35. That is a share of the time that a machine wanted, and the median machine lost only 7% of all its time.

The second run had other machines, and sent 48 posts at once, by the patch that traces statements and a lower limit in the generator. Stolen time was 3 and 67%, and the first generator's was 56%.

| | `71879560` | Now | The limit |
| --- | --- | --- | --- |
| p50; p99 in a typical second, before the zone's loss | 28; 97 | 30; 104 | 10; about 25 |
| Seconds over 100 | 105 of 179 | 135 of 180 | |
| Refused while copies first load | A quarter, for 50 s | 4%, for 25 s | |
| The worst second with no fault | 582 | 1,319, in which stamps closed late | |
| With a machine cut off | 113 | 319, at a jump | |
| With a zone cut off | Over 1% fail, then 434 | 467 | |
| When it returns | Over 1% fail for 3 s | 2,195, and over 700 for 8 s. A typical second then had 328 | |
| Failed in all | | 170 of 3.6 million | |
| Write p99; cores | 279; 73 | 508; 75 | 20; 22 |

| Request, before any fault | In all | Socket and queue | Clock | Network | Closing | Commit | Execution |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Typical query | 20 | 0.4 | **15.9** | 3.1 | 0.4 | | 0.7 |
| Slowest 1% | 187 | 45 | 44 | **58** | 23 | | 17 |
| Typical post | 72 | 0 | 25 | | | **46** | 1.1 |
| Slowest 1% | 345 | 3 | 106 | 1 | 0.3 | **213** | 21 |

| Role, in percent of its time | Machines | Computing | Sending | On disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Voters | 99 | 10 | 28 | 1.1 | 10 | 51 |
| Servers | 274 | 15 | 26 | 0 | 6 | 53 |
| Relays | 22 | 7 | 28 | 0 | 4 | 61 |
| Keepers | 4 | 8 | 35 | 0.1 | 8 | 49 |
| The founder | 1 | 18 | 46 | 0.7 | 19 | **16** |
| No role | 74 | 4 | 12 | 0 | 19 | 65 |

So the pacing turned most failures into delay, and **a zone's return is still not calm.** At its worst 58 servers were full, and the slowest queries waited 1 s for the network and 0.3 s each for closing and in queues.
The returned servers loaded copies for the remaining 40 s, beside 377 moves. What stands in the way is still packets, and servers without their copies.

## Five times the load on 36 four-core machines

Ten generators had 600 connections each, and there were no faults. All four runs had the same machines.

| Client | Stolen, % | p50 | A typical second | Worst 10 s | Worst second | Failed, of 6 million | Write p99 | Cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--pool` | 8, 34 | 19 | 62 | 96 | 182 | 0 | 151 | 40 |
| `--pool` | 7, 40 | 19 | 493 | 2,736 | 2,818 | 194 | 234 | 39 |
| `--pool` | 7, 39 | 18 | 74 | 1,655 | 1,819 | 0 | 173 | 39 |
| Drawn nodes | 9, 35 | 20 | 217 | 4,784 | Over 1% failed | 1,986 | 173 | 41 |

In the second and third, the first generator's machine was 10 and 19% idle, and that generator fell behind. At the jump of second 40 the other nine had 194 to 270.

## Ten times the load on 108, through a zone's loss

24 generators had eight cores and 600 connections each, with `--pool --faults`. Stolen time was 11 and 48%. The zone was cut off at second 45, and returned at 90 of 120.

A typical one of the first 37 seconds had 152. From then the hosts took 22%, and the p99 rose to 3,277 before the cut. **After it over 1% failed in every second for 67 s,** 560,516 of 24 million in all. The p50 was 29, the write p99 1,057, and the nodes took 103 cores.

The cause is not found. The remaining machines were 34% idle, and only one was full. At second 70, half of the generators had a p99 under 105, and two completed no query at all, so the generator's pool is a suspect as well as the store.
