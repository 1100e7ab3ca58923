# Short beats: a write's 30 ms, and the fixed cost

## The parts

Six nodes under `veltra`, on a virtual 32-core EPYC with a real disk. A write's steps, in ms:

| Step | Before | After | Floor |
| --- | --- | --- | --- |
| The client, HTTP, parsing, and the way to the leader | 2 | 2 | 2 |
| A read of the clock | 0.7 to 4 | 0.7 to 3 | 0.7 |
| The wait for the beat | 0 to 15 | 0 to 8 | 0 |
| The margin. A commit takes 2.3, of which two syncs take 1.3 | 7 | 6 | 4 |
| The round that pushes its stamp | 0.7 to 3 | 0.7 | 0.7 |
| Postponed by about 6 more | 2.4% | 0.8% | |

So the floor is a median of about 8, and with this machine's jitter a p99 of about 14. The target of 15 needs a beat of next to nothing, and each beat costs a sync and up to three frames for each peer.

A profile at a fifth of the load gave SQL 25%, posts and applying 10%, the clock 22%, and Raft with its syncs 25%. A message costs about 60 µs, most of it for waking a core, and a sync 190.
So 1.5 cores of 3.1 would need the clock and Raft to be free. The same build took 2.76 cores when kept to eight, and 3.61 on all 32. That is more than the unexplained step from 2.6 to 3.1, whose first figure may have come from fewer cores.

## What was built

Variants were switched every 3 s within one run at the full load. Each figure is the median of eight seconds. All have precise timers, and a clock that sends outside its lock.

| Beat, ms | Marks ride | Rounds are aligned | Query p50, p99 | Write p99 | Cores |
| --- | --- | --- | --- | --- | --- |
| 16 | | | 2.78, 7.3 | 28.5 | 8.77 |
| 16 | Yes | | 2.78, 7.1 | 28.7 | 8.57 |
| 8 | | | 2.81, 7.4 | 21.2 | 9.56 |
| 8 | Yes | | 2.79, 7.3 | 21.4 | 9.29 |
| **8** | **Yes** | **Yes** | 2.67, 6.9 | 20.0 | 8.99 |
| 8, between two rounds | Yes | Yes | 2.68, 7.0 | 20.0 | 9.37 |
| 4 | | | 2.82, 7.4 | 17.8 | 10.81 |
| 4 | Yes | | 2.83, 7.4 | 18.3 | 10.96 |
| 4, between two rounds | Yes | Yes | 2.70, 6.8 | 16.4 | 10.77 |

A mark *rides* if it waits, for the time that no reader needs, on a link that other messages use. Rounds are *aligned* if all nodes make them as the clock comes to an even stamp, which is when writes are due.
Beats of 4 ms still miss the target and cost a fifth more, so they are left to `shoal.lead`. At a fifth of the load on eight cores, the first row took 2.55 cores and the chosen one 2.96, and alignment raised query p50 from 1.77 to 1.96.

I expected riding to make short beats free. Only about a fifth of Raft's frames found a ride, since appends and their answers cannot wait. Marks have since been given more of their slack, which was within the noise.

| Other changes | Before | After |
| --- | --- | --- |
| A lone statement commits from its own snapshot, and does not read the clock again. One client's changes a second to the hot line | 91 | 99, on a host that withheld CPU |
| In a large cluster, a client that pauses between posts shares beats and rounds. Writes alone on 200 nodes | 6.2 cores, 14,800 messages of the clock and 9,200 of Raft a second | 5.5 cores, 8,400 and 5,100, but on eight cores in place of 32, which also batches more |

## The clock between real machines

On 60 four-core machines, 3 ms apart, a read of the clock took 15 ms. Half of a relay's rounds were second ones, because some other node had just pushed a write's stamp to some of the keepers. These are from the clock's model of such a network:

| Change | A read, ms | Rounds that needed a push | Messages a second |
| --- | --- | --- | --- |
| None | 12.0 | 21% | 19,000 |
| Slow rounds push only every eighth stamp, and all push it | 11.3 | 14% | 18,000 |
| Also, a node with four cores paces itself by its queues, and not by distance | 8.3 | 8% | 39,000 |

## What did not pay, or was not built

| Idea | Verdict |
| --- | --- |
| `O_DIRECT` or `O_DSYNC` for the log | 183 to 198 µs of CPU for a sync, against 195, and the same time |
| One flush for the log and its sync marker | It would save a quarter. But a torn last batch could no longer be told from a damaged one |
| Telling Go's scheduler that a sync blocks. Its monitor thread was 3 to 6% of all CPU | 3.45 cores against 3.44, and 3.81 against 3.78 |
| One thread for each node | 3.20 cores against 3.61, which bounds what fewer hand-overs can gain. Query p99 rose from 5.9 to 7.8 |
| Cells from six machines on | On 12 nodes, 9,800 Raft frames a second against 13,400. But the busiest node was 1.33 times the mean against 1.17, and the host was too busy to compare cores |
| Long marks that each write takes back, with every voter's answer | Reasoned. It would give writes about 8 ms and hide failovers. But a hot range's read replicas would need short marks anyway, and with five voters no opening could tell what was taken back |
| A question that goes round three keepers | Reasoned: 11 messages a round in place of 26, but three hops in place of two for every query |
| Keepers of one machine read through shared memory | It would help only a cluster on one machine, whose figures would then say nothing of others |

## Where a p99 of 30 comes from

`control-room` had a write p99 of 32 where `veltra` had 21. I guessed that its bursts stretched the margin, and so the beat to 16 ms. Timing each step of every write showed that on only 1 to 4% of beats.
On the same machine `veltra` then had 31 too, with the timing's own cost. So the host decides more than the workload does.

| Step of `control-room`, ms | p50 | p99 |
| --- | --- | --- |
| The wait for the beat | 3.6 | 11.1 |
| A sync of the log and its marker | 1.3 | 5.2 |
| A commit | 2.8 | 7.3 |
| From the proposal to its stamp | 6 | 14 |
| From the parsed request to the answer | 12.6 | 26.2 |
| As the client sees it | 15.9 | 31.3 |

No one step makes the tail. A thread that is a few milliseconds late delays any of six hops, and also widens the margin of the next writes.

Variants took turns of 3 s within one run. A is `control-room` and B is `scripts/bench-event calm`, both on 32 cores. C is `calm` at 0.45 of the load, on eight cores of a busy host. Turns of one variant differ by about 3 ms in their p99.

| Change | Run | Before | After | Verdict |
| --- | --- | --- | --- | --- |
| Where clients wait for each change, the lead ends at the next write's stamp, and not one tick before it | B; C | A change takes 8.4 ms; 10.0 | 7.3; 8.8. Query p99 did not move | Chosen |
| Beats lengthen with the mean round trip, and not with its jitter | C | 12% of beats are long | 5% | Chosen |
| Also only from a margin of 16 ms, and not 12 | C | 5% | 1%. The wait for the beat has a p99 of 11 in place of 15, but the write's p99 moved less than the noise | Chosen |
| The margin follows the slowest 1.4% of commits, and not four deviations | A; B | Write p50 16.5, p99 34.8; 15.1, 31.1 | 18.1, 29.8; 16.1, 28.3 | It takes from the median what it gives the tail, and slows a waiting client by 0.8 ms |
| Four times as many reads may wait in such a client's range | B | A change takes 9.0 | 8.4 | Readers come first |
| Its marks wait for no other packet | B | 9.0 | 9.0 | Nothing |
| All of a node's threads, in place of about three | A | Write p99 29.8 | 27.8 | [It costs CPU](threads.md) |

## Tests that changed

| Test | Change |
| --- | --- |
| `TestNodesComeToBeatTogetherAndShareTheirSyncs`, `TestTheLeadFollowsWhatReadersNeedUpToItsLimit` | The same limits, for a beat in place of a tick |
| `TestAReplicaKeepsAWriteOfItsLastMomentThatTheRangeWentOnWithout` | The slow voter hears nothing from the one that is rolled back. With the new timing it had become a witness, and the range rightly refused |

## The rules in detail, as of 0.6.0

### Stamps and the lead

Beats follow the node's [tempo](../docs/internals/clock.md#tempo), and are at least 16 ms apart on a node with one core, over eight peers or round trips over 2 ms. Margins over 16 ms, or over 64 ranges that close ahead, stretch that up to 48.
A limit under 12 ms gives beats of 4 ms, for about a fifth more CPU. A range whose clients wait for 20 changes to rows a second closes every 2 ms.
A short lead does not hide a failover: when a leader goes silent, its ranges' readers wait 30 to 60 ms. An idle range sends only one check of its membership every 30 s.
Timers run at ticks of 16 ms. On a node with hundreds of replicas, one that has nothing to time takes only every seventh.
