# Where the time goes

The main job is `veltra` with `--pool --faults` and a sudden jump every 15 s, with two minutes preloaded. Times are in ms unless marked.
**No more than 500 machines could be had:** about 490 with one core and four nodes each, in three zones, and six or eight generators.
Each figure is from one run. The hosts differ so much that runs compare only within a set of machines.

## The questions

1. Do the recorder and the scripts work from end to end? 30 one-core machines can tell.
2. On the most one-core machines that can be had, where does the time go, calm and through each fault? Do servers beat hubs there? Cold links, thousands of members and hundreds of servers exist only at that size.
3. What do statements wait for at five times the load, on 36 four-core machines?
4. Do the fixes end the collapse, and does the first load finish? Under 257 machines have no cold links, and at half the fleet their voters and servers have the same work.
5. Do 72 four-core machines hold ten times the load, and 108 through the loss of a zone?
6. Do the twelve four-core machines that the guide recommends still hold `veltra` through each fault?

## How it was measured

[A patch](attempts/trace-statements.patch) wrote a weighted sample of all statements with their waits, since `shoal.slow_statements` keeps only 30 of each node at this size. A recorder on each machine read `/proc` every second, each node's metrics every ten, and how late a real-time thread woke.

Packets pass through a tunnel that uses the machine's own core. **A machine is full at about 70%:** beyond that its host holds it for 25 ms at a time, which shows as 30% stolen.

## The first table

Both builds ran on the same machines, with the same generator. Stolen time is for the median machine, the 80th percentile and the worst.

| | Servers, `e40e609f` | Hubs, `e70df940` | The limit |
| --- | --- | --- | --- |
| Stolen, % | 4, 9, 56 | 1, 3, 54 | |
| p50; p99 in a calm second | 34; **queries failed in most seconds, before any fault** | 24; 67 | 10; about 25 |
| A post: p50; p99 | 122; 1,630 | 48; 132 | 20 |
| The nodes' cores | 95 | 59 | 16, and 6 for their own side of clients' packets |

The limit counts 1.2 ms for each of a query's eight hops and a post's sixteen, and 0.5 for the work. The cores are those of six nodes on one machine.

### One request

These are means in a band of percentiles, as the node that took the request saw it. The generator added 0.3 to the typical one.

| Build | Request | In all | Socket and queue | Clock | Network | Closing | Commit | Execution |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Servers | Typical query | 26 | 0.2 | **24.4** | 1.4 | 0.1 | | 0.4 |
| | Slowest 1% | 1,783 | 84 | 30 | **1,232** | 430 | | 7 |
| | Typical post | 122 | 0 | 35 | | 0 | **86** | 1.2 |
| | Slowest 1% | 1,682 | 8 | 59 | 2 | 6 | **1,548** | 59 |
| Hubs | Typical query | 20.5 | 0.2 | **About 17** | About 2.5 | 0.1 | | 0.5 |
| | Slowest 1% | 87 | 12 | 70, with the network | | 3 | | 3 |
| | Typical post | 48 | 0 | 20 | | 0 | **28** | 0.7 |
| | Slowest 1% | 184 | 0.3 | 40 | 0.6 | 0.1 | **142** | 1.2 |

Hubs report their read of the clock as network, so its share there comes from their counters. The servers' typical query includes the pings described below.

### The machines

In percent of each machine's time, before any fault. Sending is the nodes' system time, the tunnel, and the rest of the kernel.

| Build | Role | Machines | Computing | Sending | On disk | Stolen | Idle | Messages a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Servers | Voters | 117 | 13 | 45 | 0.7 | 9 | 32, and **none on about 20** | 1,340 |
| | Servers | 249 | 19 | 43 | 0 | 6 | 33 | 570 |
| | Relays | 29 | 9 | 39 | 0 | 4 | 49 | 1,040 |
| | Keepers | 4 | 9 | 46 | 0.2 | 1 | 44 | 1,120 |
| | No role | 85 | 6 | 17 | 0 | 8 | 69 | 170 |
| Hubs | Voters | 111 | 11 | 27 | 1.2 | 4 | 57 | 440 |
| | Hubs and copies | 130 | 15 | 29 | 0 | 3 | 53 | 600 |
| | Relays | 12 | 7 | 35 | 0 | 2 | 55 | 1,260 |
| | Keepers | 4 | 7 | 40 | 0.1 | 2 | 51 | 1,160 |
| | No role | 234 | 4 | 9 | 0 | 2 | 85 | 100 |

### The phases

In seconds. Only hubs lived to see the faults.

| Phase | Done means | Half; 90%; the last | The worst p99, ms | Why the last were last |
| --- | --- | --- | --- | --- |
| Joining | A machine's nodes have started, from the founding | 12.8; 13.8; 14.7 | | All wait for the founder, which has no idle time. Two thirds of its work is packets |
| Tables, and the preload | A generator has sent its part | 38; then 22, 24, 24. Servers: 41; then 45, 48, 48 | | The data starts on three machines. Over 330 had no role |
| A jump | The p99 is under 100 again | 2 to 3 | 446 to 782 | 9 to 19 machines with the hot share were full |
| A machine's loss | A range has three voters | 25.9; 26.2; 26.3 | 190 | `--dead-after` is 20 of it |
| A zone's loss | The same | 28; 33; 40 | 245 at the cut, 1,004 at a jump, and 823 in repair | Three or four full voters could not close stamps. Posts took up to 22 s, by a fault of the generator |
| Its return | A machine answers a query | 0.9; 1.3; 2.1 | 2,048, and slow for 10 s | Nine voters and then 27 hubs were full. Moves went on for over 28 s |
| A power cut of all | A machine acknowledges a post, from its restart | 7; 10.5; 18 | | Not traced. The audit found all 209 million readings |

### Why servers collapsed

A voter feeds each of 17 to 24 servers itself. The load begins with 17 s of gateways' backlog, which filled 99 of 114 voters. Their copies fell behind and were dropped: 11,472 drops and 14,390 loads in 125 s.
The servers then read the voters, and copied from them again, which kept them full. Hubs met a like backlog, and were calm 6 s later.

The meta range's voters had 3,700 connections each, and also held a cell of 30 ranges. That cell had no majority for minutes, and the balancer split its ranges further.

### Three faults of the generator

A pool pinged a node anew every 50 ms for each query that hung: 27,700 pings a second, each a read of the clock.
My first fix, one ping for each query, was too narrow. At ten times the load, the repeats that waited for an avoided node kept it avoided, and 998 of a client's 1,008 connections slept. I first blamed two generators' hosts.
A node is now silent only if it owes an answer.

Only the first of several clients kept avoiding a silent node. The others went back to the lost zone every 2 s, so one post in a hundred timed out five times in a row. All earlier figures of a zone's loss with `--pool` on several clients have this fault.
I first looked for a range without a majority. The store's own trace had no such posts, and only the first client's seconds were quick.

### The first load

A write sent its whole command to every member of a range in each round. With no leader, posts of 20,000 readings kept the voters too busy to elect one.

| Option | Verdict |
| --- | --- |
| Price a repeat by its bytes, or pause by the bytes sent | Reasoned. The clients' own repeats of 1,024 stuck posts are 66 MB a second, which already fills a voter |
| Ask who leads before sending | Reasoned. It needs a new message, and does nothing for a leader that has no room |
| **A node's large writes take turns at such a range** | In the simulation, 56 writes sent their commands 48 times, where they sent them 649 times. A quick election costs them at most half its length again |

## The second table

`71879560` has [the clock's timetables](timetables.md), [a tree of servers and copies that doze](feeding-servers.md), and large writes that take turns. It ran on 489 other machines, whose hosts were far busier: **8, 20 and 64% stolen.**
It had the default first load, and the first two fixes of the generator. What each change gains by itself was not measured here.

| | Before | Now | Hubs, on the calmer hosts | The limit |
| --- | --- | --- | --- | --- |
| The default first load | Never ended | 47 s | Not tried | |
| p50; p99 in a calm second | Failures | 28; 97 | 24; 67 | 10; about 25 |
| A jump, with all zones | Failures | 73 to 132 | 446 to 782 | |
| A post's p99, at the client | Up to 100 s | 279 | 141 | 20 |
| Seconds over 100, up to the power cut | All | **105 of 179** | 52 of 144 | |
| The nodes' cores | 95 | 73 | 59 | 22 |

| Request | In all | Socket and queue | Clock | Network | Closing | Commit | Execution |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Typical query | 23 | 0.6 | **17.5** | 3.9 | 0.5 | | 0.7 |
| Slowest 1% | 189 | 47 | 51 | **66** | 15 | | 11 |
| Typical post | 81 | 0 | 29 | | | **51** | 1 |
| Slowest 1% | 350 | 1 | 74 | 1 | 0.5 | **257** | 16 |

| Role | Machines | Computing | Sending | On disk | Stolen | Idle | Messages a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Voters | 106 | 11 | 29 | 1.1 | 11 | 49 | 490 |
| Servers, most of two shares | 260 | 15 | 27 | 0 | 11 | 47 | 470 |
| Relays | 22 | 6 | 26 | 0 | 10 | 59 | 760 |
| Keepers | 4 | 8 | 33 | 0.1 | 8 | 51 | 1,090 |
| The founder: keeper, and voter of the meta range | 1 | 15 | 42 | 0.6 | 36 | **6** | 1,570 |
| No role | 87 | 4 | 12 | 0 | 16 | 69 | 100 |

| Phase | Half; 90%; the last, in s | The worst p99, ms | Why the last were last |
| --- | --- | --- | --- |
| Joining | 15.5; 16.3; 16.9 | | The founder |
| Tables, and the preload | 31; then 16, 16, 16 | | |
| Loading 22,600 copies | 18; 39; over 70 | **A quarter of the queries were refused for 50 s** | The load and 15 s of backlog came meanwhile |
| No fault | | 582, once | The hot range closed its stamps late. Not traced |
| A machine's loss | 24.4; 25.6; 25.7 | 113 | `--dead-after` |
| A zone's loss | 28; 32; 36 | **Over 1% timed out in its first second,** then 434; 334 at a jump; 279 in repair | The nodes that stayed refused nothing then, so I infer that those queries' repeats went to the lost zone too. 14 servers were full in the jump |
| Its return | 0.9; 1.2; 1.7 | **Failures for 3 s, over 700 for 11 s,** then about 210 until the power cut | A jump came 2 s after it, and the zone had dropped all its copies. 49 servers and then the hot range's voters were full |
| A power cut of all | 4.6; 5.6; 13 | | The audit found all 224 million readings |

### What stands in the way

- **Packets.** Machines spend two to four times as long sending as computing, and a query's own work is 0.7 ms of 23. The clock's two further round trips and its pause are three quarters of a typical query.
- **Hosts.** A typical second is at the target when a fifth of the machines lose 20%, so any fault passes it.
- **Servers without their copies,** at the start and after a zone's return. Their reads end at three voters, whom 72 servers then wait for.

### Between the two

246 machines ran half the fleet and 18,000 queries a second at `ca38583f`, which had the tree. Stolen time was 8, 15 and 56%, and there were no faults.

| | p99 in a typical second | Jumps | Cores | Cause |
| --- | --- | --- | --- | --- |
| Standing copies | About 300, at one client | No worse | 58 | Ranges followed their cells between shares, so 55 copies were loaded each second. The 11 servers that lacked a hot range sent its voters 2,500 reads a second |
| `--standing-copies=false` | 84 | 2,300 to 3,200 | 37 | Each jump waits for copies |

Both causes in the first row were then changed. These machines also slowed every 2 s, with more work in the tunnel and none in the nodes, so they are no good stand-in for 490.

## The third table

`eca81fd8`, on the way to 0.7.0, ran on 492 other machines with eight generators. Stolen time was 3, 7 and 52%. [Its figures](figures-on-machines-0.7.0.md) list every run, and what stands in the way of each target.

| | 0.6.0, on other machines | Now | The limit |
| --- | --- | --- | --- |
| A first load of 1,024 posts at once | Stands still, on these too | 28.6 s | |
| p50; p99 in a calm second | 30; 104 | 19; 62 | 10; about 25 |
| p99 in a typical second without a zone; after its return | | 122; 100 | |
| The worst second; failed queries | 2,195; 170 | 1,540; 26 | |
| The nodes' cores | 75 | 82 | 22 |

These waits and roles are of seconds 18 to 66, before the zone's loss.

| Request | In all | Socket and queue | Clock | Network | Closing | Commit | Execution |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Typical query | 12.4 | 0.1 | **9.0** | 2.2 | 0.4 | | 0.6 |
| Slowest 1% | 126 | 25 | **63** | 28 | 5 | | 5 |
| Typical post | 43.5 | | 14.8 | | | **27.8** | 0.9 |
| Slowest 1% | 216 | | 49 | | | **162** | 3 |

| Role | Machines | Computing | Sending | On disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Voters | 103 | 11 | 30 | 1.3 | 5 | 53 |
| Servers | 291 | 15.5 | 25 | 0 | 3 | 57 |
| Relays | 30 | 7 | 32 | 0 | 3 | 58 |
| Keepers | 5 | 14 | 37 | 0.2 | 6 | 43, and **7 on one** |
| No role | 63 | 4 | 11 | 0 | 9 | 76 |

| Phase | Half; 90%; the last, in s | The worst p99, ms | Why the last were last |
| --- | --- | --- | --- |
| Joining | 8.9; 9.7; 10.1 | | Not traced |
| A jump | | 553 calm, and 1,057 after the return | Not traced here. On 54 machines, jumps waited for copies |
| A machine's loss | | 133 | |
| A zone's loss and repair | 28.0; 32.7; 37.6 | 836 at the cut, 1,540 nine seconds later, and 766 in repair | `--dead-after` is 20 s of it. At the worst the keepers changed, and 41 to 69 machines were full with new connections |
| Its return | 1.4; 1.9; 12.9, from sampled queries | 1,245, with a jump | Not traced |

## Five times the load on 36 four-core machines

`a1c04a01` ran 100,000 queries and 2.5 million readings a second for 60 s, with a jump every 20 s, nine generators and no faults.

| Client | Stolen, % | p50 | p99: a typical second; the worst 10 s; the worst second | Failed | Write p99 | Cores |
| --- | --- | --- | --- | --- | --- | --- |
| `--pool` | 13, 36, 57 | 26 | 114; 143; 264 | 0 | 253 | 42 |
| Drawn nodes | 15, 34, 58 | 39 | Failures in nearly every second | 232,672 | 309 | 42 |

| With `--pool` | In all | Socket and queue | Clock | Network | Closing | Commit | Execution |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Typical query | 13.4, and about 12 outside the node | 1.4 | **11.2** | 0.5 | 0 | | 0.2 |
| Slowest 1% | 136 | **65** | 55 | 12 | 3 | | 1.7 |
| Typical post | 75 | 0 | **44** | | | 30 | 0.4 |
| Slowest 1% | 282 | 1 | 131 | | | **147** | 2.6 |

A machine computed for 22% of its time, sent for 23%, waited 2% for its disk, lost 19% to its host, and was idle for 33%. The generators were as busy.

**The tail is the hosts'.** A machine that lost 1% had a p99 of 49, and those that lost half had 214 and 228. With drawn nodes, such a machine answered 2,250 of its 2,780 queries a second, and the rest timed out in the generator's queue.
So the queues that were seen before are those of machines with no time left, and not a misjudgement of the node's. A node sent 1,600 router messages a second, which is what local copies of the hot line need.

## Ten times the load on 108

`6c3ac4bc` ran with `--pool`, one minute preloaded, a jump every 20 s and no faults. Its 18 generators were the least stolen of 24. The nodes' stolen time was 3, 10 and 68%.

| p50 | p99: a typical second; the jumps; the worst 10 s | Failed | Write p99 | Cores |
| --- | --- | --- | --- | --- |
| 24 | 120; 573 and 975; 606 | 1,396 of 12 million | 243 | 114 |

A typical query took 10.3 in its node, of which the clock had 8.5, and 13 more outside it. The slowest 1% took 113: 50 for the clock, and 47 in the socket and the queue. Machines computed for 20% of their time, sent for 24%, and were idle for 44%.
The slowest were mostly on four machines that lost over 60%, and three of those still had voters. A machine that lost 4% had a p99 of 30. In the jump of 975 only one machine was full, and queries waited for closing, in queues and for the network.
The balancer was still spreading the first load, with 477 moves.

**Ten times the load through a zone's loss is not measured.** With `--faults`, no run got past its start: twice for the generator's third fault, and once because its machines were 80% busy, and never worked off their backlog.

## Twelve four-core machines

`29e13306` ran all of `veltra`, with ten minutes preloaded, on 10.5 cores. Stolen time was 6, 13 and 34%. A typical query took 5.8 in its node, of which the clock had 4.6.

| When | p99: a typical second; the worst |
| --- | --- |
| No fault, 44 s | About 40; 182 at a jump. Two other seconds had 103 and 126 |
| A keeper's machine is cut off, 30 s | About 40; 74 |
| Its zone is too, 45 s | 33; 58 |
| The zone has returned, 43 s | 70; 100. Why it stayed slower was not traced |

## Every run

| Machines | Build | What happened |
| --- | --- | --- |
| 30 | `e40e609f` | A rehearsal at a tenth of the fleet and 3,000 queries a second, through all faults. The audit was clean |
| 30, then 18 | `e70df940` | Twice never began: its nodes met the last run's, which had other keys. A third began |
| 492 | `e40e609f` | The tables did not load in 90 s. The founder was seed, keeper, and a voter of the meta range and of the only range of data |
| 492 | The same cluster | The preload, of 1,024 posts at once, stood still for 80 s and was ended. Three voters without a leader got 46,000 TCP segments a second |
| 492 | `e40e609f` | The table's. It loaded with 48 posts at once. The generator gave up at second 128, so there was no audit |
| 492 | `e70df940` | The table's, loaded in the same way |
| 36 × 4 cores | `a1c04a01` | The two above. Both audits were clean |
| 492 | `b16396e8` | Never began. Links were missing between about a dozen machines, generators among them |
| 246 | `ca38583f` | The two above. The first was ended after a minute, with no audit |
| 72 × 4 cores | `10e6d80f` | Ten times the load with `--faults`: 88% of the queries timed out in the generators. The audit was clean |
| 489 | `71879560` | The second table's |
| 108 × 4 cores | `6c3ac4bc` | Three runs: the one above, whose audit was clean, and two with `--faults` that were ended after 30 s |
| 12 × 4 cores | `29e13306` | The one above. The audit after a power cut found all 414 million readings |

No run that reported had a wrong answer.
