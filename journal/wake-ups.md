# Wake-ups: what many nodes on one machine pay for

## The problem

200 local nodes on 24 cores of a virtual machine answered 2,900 of `veltra`'s 20,000 queries a second at `754dfa4`. Go's profiles were flat, and showed only half
of the CPU that the kernel charged. So context switches were counted instead, by stack, with `perf record -e sched:sched_switch`:

| Switches a second | Quiet node, 40 queries/s | Holder of 10 replicas |
| --- | --- | --- |
| The runtime's monitor thread | 361 | 1,521 |
| Waiting for the network | 221 | 540 |
| A second thread, woken to look for work | 170 | 622 |
| Syncs | 0 | 341 |

Only the second and the last row are work. Any ordinary system call wakes the monitor, which then polls every 70 µs until the process is idle again. On a quiet
node those calls were HTTP's reads and writes.

## Options

| Option | Measured | Verdict |
| --- | --- | --- |
| HTTP through the same raw calls as the other ports, and one thread while a node only forwards | About 9 switches a query became 4, and a quiet node at 100 queries/s went from 56 to 39 ms/s | Chosen (`615286c`) |
| One thread for every node | p99 of 700 ms, since a sync then stops the node | An [earlier try](placement.md#many-nodes-on-one-machine), from which I wrongly concluded that threads did not matter |
| The program's code in huge pages | 26 ms/s against 29, on two nodes each | Chosen. All nodes of a machine share them |
| Periodic jobs on one tick | An idle node of 1,000 takes 31 switches a second | Chosen |
| 2 ms of timer slack for the monitor thread | 17.4 cores against 18.1 | Dropped. It needs `CAP_SYS_NICE`, and a guess at which thread that is |
| `SCHED_BATCH` as well | 17.0 cores, with a worse p99 | Dropped |
| Each node pinned to one core | 14.6 cores, since a wake-up interrupts no other core | Not a default: two busy nodes may land on one core. `--cores-per-node` does it |

The last three were switched on and off from outside during one run of 5,000 queries a second, for 3 s each.

## Too few threads

`shoal local` gave each node its share of the cores as threads. Six nodes on 18 cores then had three each, 70% busy, and a collection or a sync took one away.

| Full `veltra`, 12 s, one run each | Query p99 | Cores |
| --- | --- | --- |
| Three threads | 57 ms, and 72 on a later commit | 12.5 |
| Three threads, `GOGC=400` | 10 to 14 ms in most seconds, on twice the memory | 11.6 |
| Six threads | 12 ms | 12.1 |

The comment that more threads "would only spin" had never been measured at that load. Local nodes now get up to two spare threads, until they have five. Long queries still keep to the
node's share, so that careless users on all nodes cannot fill the machine.

## Six nodes are still dearer than 0.1.0

On 24 cores, `perf` put 0.1.0 at 10.2 cores and `59dc1ca` at 12.4, for a write acknowledged in 28 ms and not 87. Of the difference, 0.6 is Raft's frames, syncs and apply jobs, which the short
lead doubles; 0.4 is waking threads; 0.55 is in queries, spread thinly; 0.25 is the collector, and 0.2 receiving messages. Four cheap ideas were tried, in runs of 16 s:

| Change | Cores in the last 8 s | Verdict |
| --- | --- | --- |
| None, with three spare threads | 11.2 | |
| One spare thread | 10.5, 10.9, 11.1 | Chosen. With six threads, no spare took 14.3 and 15.1 cores, and two 15.1 and 15.2 |
| All nodes tick at the same cluster time, to share syncs | 10.8, and 10.9 with one spare thread | No gain that shows, and writes were 2 ms slower |
| Twice the heap between collections | 11.4 | No gain |
| Profile-guided compilation, from a profile 70 commits old | 11.6, 11.6 | No gain, and a slower build |
| 0.1.0 | 9.7 | |

None was committed: each was a few lines behind a switch.

## What else the 200 nodes needed

| Seen | Cause | Change |
| --- | --- | --- |
| 36 holders, at a fifth of a core each whatever they held | Their readings of the one machine ran ahead of the quiet nodes', which looked like load of their own | A holder is blamed for at most four times its own CPU, and the pool is rounded to the nearest cell: 18 holders |
| 18 cores at only 2,000 queries a second | Frames and syncs that served one range each | [Batched ranges](lead.md#batching-in-a-large-cluster) |
| 400 copies on the hubs, most read five times a second | Short of CPU, every range was late, and so seemed hot. The copies took more CPU | A range must have an eighth of a node's remote reads, or repay its copy |

On 1,000 nodes, 1,000 queries a second then still filled the machine for good. Each waiting request woke every 30 ms on a timer of its own, so one slow moment made enough wake-ups to keep
all requests slow. A quiet node's slow requests now wake together, and less often as they age. Doing the same on hubs failed a test: they no longer found a lost majority in time, and gave `53000`.

The table's first and last rows are one mistake: a signal that means "this part needs more machines" also rises when the whole machine is short, and then the cure is the disease.
