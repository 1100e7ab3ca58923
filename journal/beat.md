# What each beat costs

> **Partly replaced.** The lengths of beats and rounds now [follow the load](tempo.md), and relays keep [timetables](timetables.md).

## The problem

A fifth of `veltra` took a third of the cores of all of it. Six nodes then sent 14,000 clock messages and 7,000 Raft frames a second, for 4,000 queries and 400 posts.
`perf` saw only 2.1 of 2.8 cores. The rest, and half of what it saw in these paths, was sleeping and waking: 29,000 switches a second. Raft's own code was under 0.1 core. A message cost about 55 µs in all.

## What was built

Counts are of six nodes at a fifth of the load, in two runs of 14 s. The host was shared, and its cores varied by more than any one change gains, so counts are the evidence for each.

| Change | Before | After |
| --- | --- | --- |
| Keepers show their counters in steps of 16 ticks. A waiting write pushes its own stamp when that is due, and messages say what the other keepers hold | 360 to 410 pushes, and 12,200 clock messages a second | 30, and 10,500 |
| A mark that passes no write counts at once ([rule 19](closing.md#marks-that-need-no-answer)), so its answer waits for the tick | 6,100 frames | 4,700 |
| Entries of a tick wait up to 2 ms for those of the other nodes, and share one sync | 4,700 | 4,000 to 4,300 |
| Those two, in the simulation of five nodes that all lead: syncs, and frames from each to each, in a tick | 2.5 and 5.7 | 1.04 and 2.8 |
| A frame is handled on the goroutine that read it, and no longer allocates room for 256 messages | | Not measured by themselves |

Together, at the full load on an idle 32-core EPYC (`scripts/bench-event calm`, three runs each in turn):

| | `c0db65f2` | After |
| --- | --- | --- |
| Cores | 9.8, 9.2, 9.1 | 8.8, 7.9, 8.8 |
| Query p50, ms | 3.12, 3.02, 3.04 | 2.96 each time |
| Query p99 | 9.1, 8.2, 8.3 | 7.8, 8.1, 7.9 |
| Write p99 | 32, 30, 30 | 31, 31, 30 |

## What did not pay

Variants were switched every 3 or 6 s within one run, and each figure is the median of four turns. The first five are at a fifth of the load, and the others at 0.4.

| Variant | Cores | Query p50, ms | Verdict |
| --- | --- | --- | --- |
| Clients are read every 2 ms | 2.57 | 2.1 | Kept |
| The same, at the same moment on all nodes, by a precise timer | 2.47 | 2.1 | I expected a third fewer wake-ups, and got 2% |
| Every 3 ms | 2.51 | 2.7 | |
| Every 3 ms, together | 2.55 | 3.0 | |
| Every 4 ms, together | 2.35 | 3.5 | A third fewer clock messages buy only 8% |
| A new goroutine for each job and sync | 3.53 | 2.5 | Kept |
| Lasting workers, and a sync's worker sends its answers | 3.46 | 2.5 | Within the noise |
| Also small entries applied on Raft's goroutine | 3.38 | 2.4 | One slow command would stop every range |

Over a third of all switches are the Go runtime waking a second thread, which it also does for each new earliest timer. So fewer messages leave most of them.
Passing a question from keeper to keeper would take three messages in place of four, and one hop more. It was not built, since the 4 ms row bounds its gain.

## A write's wait

A write waits for a read of the clock, up to a tick, the margin, and another read: about the tick and 12 ms. The 1.7% that are postponed make up the rest of the p99.
These are single runs at 0.4 of the load, on a host too busy for tails to mean anything. The generator's cores show how slow the host was in each.

| | Write p50, ms | Frames a second | Store's cores over the generator's |
| --- | --- | --- | --- |
| A tick of 15 ms | 24 | 7,100 | 3.9 |
| 10 ms | 21 | 9,300 | 4.3 |
| 5 ms | 15 | 14,000 | 4.3 |
| `shoal.lead = '8ms'` | 15 | 9,800 | 4.8 |
| No lead | 16 | 12,100 | 5.0 |

So a p99 of 15 ms needs a tick of about 3, and even 5 costs a tenth more CPU. The tick stays, and `shoal.lead` remains for those who want the other trade.

## One client that changes a hot line

Its writes used the margin that covers nearly every commit. But the clock now seldom shows a stamp before some write has committed at it, so readers hardly notice a shorter one.

| Change | Changes a second |
| --- | --- |
| On the idle machine: before; with the changes above and a margin of a usual commit and half a round trip | 79 to 84; 90 to 91 |
| In turns within one run at 0.4 of the load: the same | 87 |
| Its commit wait does not wait for the clock's pace | 90 |
| The margin is a usual commit less one tick, and marks are less far ahead | 98 |

## Relays

On 60 nodes at half the load, reading the clock was most of a query's time: a hub paused 4 ms between rounds, and a relay four round trips. Those paces were made for one-core machines with slow packets, and now apply only where rounds are slow.

| In turns within one run | Query p50, ms | Clock messages a second | Cores |
| --- | --- | --- | --- |
| As before | 7.0 | 9,600 | 9.5 |
| A relay pauses 1 ms, or one round trip | 6.4 | 11,500 | 9.3 |
| Also, a hub pauses 3 ms | 5.8 | 12,600 | 9.4 |
| A hub pauses 2 ms (chosen) | 4.5 | 14,400 | 9.5 |

Write p99 was 50 to 80 ms there. Letting a standing copy gather for 1 ms in place of 6 changed no margin. But from a margin of 20 ms a node used to close three ticks at once, which cost writers 30 ms and saved no CPU that showed.
It now takes one more tick for each 30 ms of margin. **Neither this nor the paces have been tried on one-core machines.**

With hardly any queries, the same cluster took 5.1 cores for 960 posts a second. Each post cost 12 messages of the clock, 6 of Raft and 5 of the router, and its own syncs. Keeping writes to unread ranges for the tick would
save most of Raft's part. It was not built, because a client that posts one request at a time would get 66 a second through.

## Where it stands

These are single runs of 15 s on the 32-core machine, at `f44c27cb`, which has many other changes too.

| Load | Cores | Query p99, ms | Write p99 |
| --- | --- | --- | --- |
| A fifth of `veltra`, six nodes | 3.2, from 2.6 to 3.9 by the second | 5.3 | 29 |
| All of it, 24 nodes | 23.8 | **3,080** | 147 |
| Its writes alone, 200 nodes, on a host that was short of CPU | 9.1 | | 48 |

The 24 nodes were overloaded in every second. The cause was not traced, and no older commit was run beside them.
