# Tempo: rounds and beats that follow the load

## The problem

Waking, packets and syncs took 3.1 of `veltra`'s 8.5 cores, and 2.1 of 3.5 at a fifth of it. A node made a round of the clock every 2 ms and a beat every 8, whatever they carried.
The aims were 5.5 cores at a query p99 of 10 ms, 1.8 cores at a fifth, and a write p99 of 13 ms. **The last conflicts with the first two**, and the CPU was put first.

## What each change gains

Variants took turns within one run of six nodes, behind switches. A is 0.4 of `veltra` on four cores of a busy host, in nine turns of 2 s. B is a fifth on the same cores of a quieter host, in five turns of 4 s.
C is a fifth on 32 cores, and D all of it there, while the host withheld so much CPU that its times mean nothing. Equal turns differ by about 5% in cores.

| Variant | Cores: A | B | C | D | B: query p50, p99; write p99 | Thousand packets in A, clients' 18 included |
| --- | --- | --- | --- | --- | --- | --- |
| Rounds of 2 ms, beats of 8, as before | 1.95 | 1.18 | 3.39 | 10.5 | 1.6, 4.7; 18.0 | 46.4 |
| Rounds of 2, beats of 4 (**Idle**) | | 1.27 | 3.08 | 11.0 | 1.6, 5.1; 13.9 | |
| Rounds of 4; changes to rows and replies as before | | | | 10.0 | | 39.1 |
| Also, patient commits go at the beat | 1.80 | 1.09 | | | 3.2, 6.5; 20.5 | 36.4 |
| Also, patient writes' replies ride on other packets | 1.76 | | 2.83 | 9.7 | | 36.2 |
| Also, the beat comes 2 ms after a round (**Busy**) | | 1.01 | 2.71 | 9.2 | 3.2, 6.7; 20.0 | |
| That, with beats of 4 | | 1.08 | 3.05 | 9.3 | 3.2, 6.5; 16.9 | |
| Rounds of 4, beats of 16 | 1.70 | | 2.45 | 9.0 | | 34.7 |
| Rounds of 8, beats of 16 | 1.60 | | | | | 30.7 |
| Rounds of 8, beats of 32 (**Full**) | 1.44 | | 2.71 | 8.8 | In A: 6.5, 12.1; 58 | 30.4 |

So Busy saves 12 to 20%, and Full 16 to 26%. The 34% of the first prototypes included a patched scheduler.
Commits at the beat cut Raft's frames from 8,300 a second to 6,400 in A. At a fifth, a node now syncs its log and its marker once each in a beat.

## Who may be kept waiting

A longer pause costs a dashboard a millisecond, and halves the speed of a client that sends one request after another. So only *patient* clients are kept.

| Rule | Result |
| --- | --- |
| Commits go at the beat once several clients write | Reasoned: sixteen clients in closed loops would get a third as many through, and the CPU that this freed would hold the node at its threshold |
| A connection that paused for 20 ms before this request, as in large clusters | A pool takes the connection that was freed last, so many posts looked impatient. CPU fell 14%, but packets only from 30,400 to 26,300 at a fifth |
| A pause of 2 ms among its last three | The table above. But a loader that takes 3 ms to make each post would count as patient |
| **A pause of 8 ms among its last eight** | Chosen |
| A lone reader beside dashboards has the node's pace | 249 queries a second, where it had 497. With the next quicker tempo while it is in every batch, 431 |

## What did not pay, or was not built

| Idea | Verdict |
| --- | --- |
| Writes ride on other packets too | 3% fewer packets, no CPU, and the write p99 rose from 26 to 32 in A: those that ride miss their beat |
| A beat's appends ride on the round's packets | About 6% fewer packets between nodes in C. It needs the beat at the round, and so excludes the row that was chosen |
| Beats of 4 ms on any idle machine | It takes back half of Busy's gain for 3 ms. `shoal.lead` still offers it |
| The leader reads the clock once for its gathered writes | Not built. A post waits for a round and then for the beat, and those waits overlap: only the time from the last round to the beat is lost. That is now 2 ms at any tempo, and the leader's own read would take 0.5 to 1 of them. For that, a post would be authorised, parsed and given its stamp against deletions before its clock was read |
| The sync marker is not synced, since a reboot makes a node suspect anyway | 0.9 ms and 4% in the prototypes. It would weaken what a power cut can be shown to have lost |
| Each message answers one round and asks the next | Reasoned: the messages of 4 ms rounds, with about 0.4 ms less in the mean |

What is left at a fifth is 21,000 switches a second: half are waits for the network, a fifth syncs, and a sixth the runtime's monitor, which each sync wakes.
Clusters with servers keep the usual tempo. No other was tried there.

## Where it stands

Six nodes on 32 cores with a real disk, in runs of 12 s in turn, with one client. The later build also has the compiled step and the other work of that day.
The host withheld CPU in the first pair, in which the earlier build fell behind.

| | `23ab5073` | After |
| --- | --- | --- |
| `veltra`: cores | 10.0, 9.3, 9.4 | 7.3, 6.9, 7.1 |
| Query p99 in the worst 10 s, ms | Failed, 8.0, 10.9 | 10.5, 9.9, 9.6 |
| Write p99 | 381, 21.9, 35.1 | 26.6, 25.0, 25.1 |
| A fifth: cores | 4.9, 3.3, 3.1 | 3.6, 2.6, 2.5 |
| Query p99 | 151, 5.9, 5.8 | 17.2, 7.7, 8.3 |
| Write p99 | 182, 19.8, 19.3 | 54.5, 22.3, 22.8 |

**All three aims are missed.** A busy node's median query takes 1.6 ms longer, and its write p99 about 3.
`control-room` and `andon` gave no wrong answer at a fifth, on a host too busy to compare their cores. The peak was not measured.

## Idle cores buy time

With Busy from 400 requests a second, a typical query took 4.3 ms where 0.5.0 took 2.6, on a machine that was two thirds idle.
Tempos took turns of 1.8 s under all of `veltra`, on 32 quiet cores, nine times each. Turns of 0.2 s gave the second row and the last column.

| Round, beat | Cores | Query p50, p99 | Write p50, p99 | Cores at a fifth |
| --- | --- | --- | --- | --- |
| 4, 8 (Busy) | 6.2 | 4.24, 8.8 | 14.7, 22.8 | 2.0 |
| 4, 4 | 6.8 | 4.27, 8.8 | 13.7 | 2.2 |
| **2, 8, with patient writes (Brisk)** | 7.1 | 2.59, 7.0 | 13.6, 20.9 | |
| 2, 4 | 8.0 | 2.61, 7.9 | 11.1, 19.0 | 2.5 |
| 2, 4, with a steadier margin | 7.7 | 2.59, 7.1 | 10.6, 17.5 | |

Brisk was chosen while under 60% of the machine is in use. It takes nothing from the peak, and leaves no figure worse than 0.5.0's. `shoal.lead` of 100 ms keeps the first row, and under 12 ms gives beats of 4.
A slower tempo is now kept down to 80% of the load that began it, not 70%: none saves more than a fifth, and a node that a bulk load had made Full stayed so at 61%.
Those beats of 4 are no default: they double a disk's syncs, and still miss 13 ms.

The steadier margin gave one slow commit less weight, grew for readers only after two bad windows in a row, and let replies wait 1 ms for a ride in place of 2. With beats of 8 it gained nothing, so it was dropped. So was a least margin of 5 ms.

A write p99 of 88 ms was not seen again. On crowded cores, Full gave 90 to 106, and one stall can double a margin that then takes seconds to shrink. The run that had it also had a second with a query p99 of 65, which fits the latter. That is not shown.

### The worst second when a keeper is cut off

It had been 28 to 42 ms, against 0.5.0's 9 to 13, and I blamed the longer rounds. Eight keepers were cut off in turn under each build, and the queries of over 15 ms were counted. A second's p99 shows them only once there are 200.

| The keeper also | 0.5.0: slow queries; p99 | Busy | Brisk |
| --- | --- | --- | --- |
| Holds no voter of the hottest range | 137, 179; 11, 14 | 101 to 201; 10 to 15 | 131 to 149; 8 to 11 |
| Holds one, or a part of a hot spot that spans ranges | 212, 296; 19, 20 | 168 to 291; 11 to 23 | 242; 19 |
| Leads it | 439 to 618; 28 to 35. Once 2,010; 65 | | 414; 27. Also 1,258 and 2,498; 38 and 83 |

So the builds are alike, and the figure depends on what else the victim does. About 110 of the slow queries are its own clients', which wait 30 ms before they go elsewhere.
The worst cases followed other voters' cuts by 5 to 10 s. Those lasted only 1.5 s, and so counted as false alarms, which by the code turn off the hasty election for about ten seconds.

## The rules in detail, as of 0.6.0

### Tempo

Rounds and [beats](../docs/internals/replication.md#stamps-and-the-lead) cost packets, syncs and wake-ups however little they carry. So each node chooses their *tempo* once a second. `shoal_clock_round_seconds` shows it.

| Tempo | When | Round, ms | Beat, ms |
| --- | --- | --- | --- |
| Idle | The node uses under 0.2 cores, and half of its machine is idle | 2 | 4 |
| Usual | Otherwise, and in a cluster with servers. The slowest while `shoal.lead` is under 30 ms | 2 | 8 |
| Brisk | 400 requests a second | 2 | 8 |
| Busy | Also, anyone uses 60% of the machine's cores, or `shoal.lead` is at least 100 ms | 4 | 8 |
| Full | The same at 85% | 8 | 32 |

From Brisk on, a *patient* client's posts and commits in one range wait for the beat, and their replies for another packet. A client is patient unless it sends each request within about 8 ms of the last answer.
One that does keeps rounds of 2 ms for its posts and commits, and those of the next quicker tempo for its queries.
