# Costly queries, bursts and backlogs

> **Partly replaced.** [The CPU cap](ration.md) replaced standing back, and [one allowance](allowance.md) now paces backlogs.

Unless it says otherwise, a figure is from one run of `scripts/bench-event` at 0.4 or 0.5 of `veltra`, on 16 virtual cores of a busy host. Latencies are in ms.

## Costly queries

The [scheduler](scheduler.md) already let cheap tasks pass dear ones. Yet with 160 clients asking for fits and percentiles, cheap queries had a p99 of 30, and nothing was refused.
[The slow statements](slow-statements.md) showed three causes. Every costly query ran its first 16 ms beside the cheap ones. Most of its cost was a sort at the node that received it, where nothing was ever refused.
And six nodes that each leave one core free still fill their machine, so the kernel kept Raft's and the clock's threads waiting.

| Change | Cheap p99 | Verdict |
| --- | --- | --- |
| Remember what a query of the same fragment, keys and window cost, and start it in that tier | 30 | Kept, since it is what lets a refusal come first |
| Also only one core a node for dear work | 25 | Dropped: it wastes a machine that a node has to itself |
| Offer the core to the kernel after each turn | 24 to 32 | Kept |
| Also rest for four times as long as it was taken | 13 to 17 | Kept, with the limits below |
| The same for scans only | 27 to 38 | The sorts were the larger part |
| For scans and statements, with both refused by the scheduler's own queues. 260 clients | 12; 28 in the first second | 3,171 refusals took 54 ms on average, and one took over 100 |

I first counted costly reads with tickets. A statement that holds one while its client sleeps would keep others out, so the rule now asks the scheduler who waits, and keeps no state.

Costs are remembered by keys, not by shape alone. In a hot spot most runs of a shape are costly, and the cheap lines' runs would be refused with them. Costs are wall time, so the lesser of two runs counts.

Letting reads of 2 to 16 ms bypass the gate failed `TestManyGatewaysCannotBuryARangesHolders`: the gate's backlog is what tells other nodes to send less. They now have a gate of their own, and a window that they cut does not hold cheap reads back.

A first tier of 0.5 ms in place of 2 gained nothing under `condition` at 40,000 queries a second: 33 against 28 for a cheap probe.

### Standing back did harm twice

As first merged, any costly query stood back beside any cheap one. On a full machine, wall time makes ordinary wide queries look dear, and they queued for up to a second behind each other's rests.
With 18 nodes on six cores, the independent check then found scans that waited over 5 s, for the sake of a few queries a second. Now only dear tasks rest, only once costly work keeps taking most of a core, and only for 2 ms for each cheap scan.
A task that has just left the first tier also passes dearer ones in the second.

The figure of 12 is from before those limits, and the final rule has not been measured on a cluster. Two steps on the way were, at half the load while the host was very busy: 19 to 32 in most seconds with 155 in the first, and then 50 to 153.
The second run stayed slow after the costly queries had ended, so it may show the host more than the rule.

## Gateways that flush together

The [pace](bursts.md) let a burst in at 2.5 times the mean rate, so each of a gateway's requests could wait 0.4 s.

| Four gateways in five flush together | Each second: acknowledgement p99 | Query p99 | Every 5 s: acknowledgement p99 | Query p99 |
| --- | --- | --- | --- | --- |
| `aa28e93` | 332 | 21 | 500 | 18 |
| No pace | 80 | 29 | 217 | **108** |
| 150,000 readings a second for each core | 93 | 29 | 371 | **145** |
| 1,000 readings a core on their way to the log | 132 | 17 | 346 | 10 |
| 2,000 | 134 | 22 | 346 | 12 |
| 4,000 | 108 | 31 | 295 | 34 |

No fixed rate is safe, since what the replicas can apply changes with the machine. A bound on what is in flight follows that by itself, and 3,000 was chosen. The old pace stays as the floor, so a stalled disk or range costs no more than before.
A flush of 800,000 readings cannot be acknowledged in 100 ms on these cores at all. Trying only passes the wait on to queries.

## Live writes beside backlogs

`backlogs` does not show the 13 s that were reported: its longest live write took 54 ms, with a query p99 of 9. By reading, there were two ways to it, and each now has a test.
A long post was judged by its first 4 KiB, which are old if it covers a long interval. It is now judged again by all its lines, after 150 ms. And a sender that was just over 15 s late queued behind every backlog, which made it later still. Fresher requests now go first.

## The end of a shortage of CPU

Nothing was built for it. The nodes answer again within a second or so, and what remains is the clients' own queue: 5 s of queries and 10 s of readings, which must pass at whatever the machine has to spare.
It took 1.3 s at 0.4 of the load, 3.3 s at 0.5, and 8.2 s with the full load on 16 cores.

## 200 nodes

At `92d8292d`, 200 nodes on 32 cores were slower than `aa28e93`, in three alternating runs with a jump every 20 s. The first pair had a host that was short of CPU.

| | Median | p99 | Cores |
| --- | --- | --- | --- |
| `aa28e93` | 63, 28, 19 | 3,359, 424, 155 | 22.5 to 22.8 |
| `92d8292d` | 3,719, 106, 146 | Timeouts, 3,162, 1,909 | 23.3 to 24.0 |

I suspected the threads, the remembered costs with standing back, the watch for pauses, and the runners, and switched each within three runs with no jumps. None showed once the load was steady: with all on, p99 was 33, 50 and 20, against 31, 32 and one collapse.
With all off, the first seconds were still slow, and quiet nodes took 47 ms a second against 41. That was the `getsockopt` for [slow statements](slow-statements.md), which I had not thought to switch. A quiet node makes it for many queries, and as an ordinary system call it woke the runtime's monitor.
As a raw call, a quiet node at 100 queries a second makes 411 switches a second, where it made 679, and `aa28e93` 387. Their profiles then agree.
At `416552ec`, the one pair of runs whose host had CPU to spare gave a median of 13 against 21, and a p99 of 129 against 202. In two other pairs both builds collapsed.

## A learner that a flood outruns

The first try held large writes only once the learner had lost ground for two laps. It did not end a simulated move within 40 s: the backlog of those four seconds took the learner a minute. Large writes now wait from the start, whenever a learner lacks more entries than it applies in half a second. Before it has its snapshot, they wait once the entries that it will need fill a quarter of the retained log. One may still start every 250 ms.
