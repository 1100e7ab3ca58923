# Statements wait in line

## The problem

A query's median had become 17 to 24% worse than in 0.3.0, and the peak was about 50,000 queries a second on 16 cores.
Figures are µs of CPU for each query of `veltra`, by `perf`, unless they say otherwise. "Side by side" means three nodes of each build in one cluster, which then share the host's noise.

| | Fragment | Routing | Merge | Session | Socket | Collector | Go's scheduler | Growing stacks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000 a second, of 449 in all | 91 | 28 | 18 | 34 | 33 | 27 | 51 | 5 |
| Overloaded, at about 55,000, of 227 | 70 | 33 | 16 | 27 | 18 | 10 | 5 | 7 |

So a busy node's queries were hardly cheaper, and routing was dearer. After 2 ms, every statement that waited got a goroutine, a stack and two trees of operators of its own, all cold, and then queued again in the scheduler.
A clock that took over one beat did the same to its whole batch.

`pg_stat_statements` put 0.70 ms of a query's 1.54 at the node down to waiting for the others of its batch. That wait came with [running them in turn](local-reads.md), and is about the size of the loss.
I had suspected the common tick and the accounting. Neither was switched off to prove it, but waits for closing were 0.01 ms, and the accounting is 2 µs.

## What was built

| Change | By itself |
| --- | --- |
| One line, with at most one runner a core. Users take turns, and admission counts it as backlog. Only runners that are stuck are replaced | Overloaded: 53,200 a second became 58,900. Growing stacks fell from 7.3 to 1.8, and waiting in the scheduler from 6.0 to 3.2 |
| A batch waits up to 25 ms for the clock, unless that has been silent | Not measured apart |
| [Huge pages within seconds](huge-pages.md#fetching-the-page-first) | Side by side, 460 against 410 |
| Those three, and costs in CPU time | One run each, in turn: 7.6 cores became 7.0, p50 2.88 ms 2.58, and p99 11.0 ms 8.1. Release 0.3.0 had 9.3, 3.15 and 12.3 |
| Prefetch the session, reuse a query's kilobyte of state, and remember rights and the application's name | Side by side, the session went from 19.1 to 16.1 |
| The beat on a timer descriptor. Go's timers are up to 1 ms late in an idle process | Side by side, both ways round: 450 against 456, which is noise. It is kept for the exact beat |
| Apply jobs and syncs on goroutines that keep their stacks | Growing those was 1.2% of a profile |
| Collect every 4 s in place of 2 | Not measured apart. With the room also doubled, to 512 MiB, six nodes' peak at a quarter of the load was 5.3 to 6.0 GiB where it had been 3.9, so that was undone |
| A thread more while the line is long, and runners that fill the cores read the network each millisecond | 200 `pgbench` clients of one node made 115,000, 115,000 and 98,000 queries a second (simple, prepared, unnamed) with the first, and 113,000, 93,000 and 96,000 without. 0.3.0 made 63,000 to 115,000. The one test of the second was limited by its clients |

## What gained nothing

| Tried, side by side | Without | With | Note |
| --- | --- | --- | --- |
| A profile-guided build, from a fresh profile | 248 | 250 | It takes ten minutes of CPU |
| Sorting a batch of 50 by its text, so that alike queries follow each other | 256, 220 | 255, 223 | |
| `sendto` and `recvfrom` in place of `write` and `read` (the calls alone) | 64, 75 | 59, 85 | |
| A timer descriptor for the clock, put off once a round is answered. Its hedge fires 370 times a second for nothing | 861, 829 | 827, 863 | Go's scheduler took 11 less, and its monitor thread 10 more |
| Giving each node two or three cores, switched every 4 s in one run | | | Nothing that showed in the noise |

One thread in place of two took a fifth of `veltra` from 3.06 cores to 2.74, in one run each. But p99 went from 4.9 ms to 7.4, with one second at 67. It is `leastThreads = 1`.

One runner more than the node has cores gave those 200 clients 125,000 to 139,000, on spare threads. It was left out, since it takes a neighbour's cores.

Passing vectors within a process was again not built: encoding is about 5 µs. No function on the path has more than 1.2 of its 40.

## The peak

One run each, with full ingest and six nodes.

| Machine | Queries a second | p99, ms | The nodes' cores |
| --- | --- | --- | --- |
| 16 cores, with the generator | 40,000; 60,000; 70,000; 80,000 | 13; 34; 94; 174 | 8.5; 9.6; 10.4; 10.5 |
| 24 cores of a slower host, and eight for the generator | 79,000; overloaded, 73,000 to 91,000 | 313; timeouts | 17 to 19 |

**The target of 200,000 is missed by far.** On the first machine a further query costs 55 µs, and the machine is full. On the second, where all 32 virtual cores were busy, every part cost about twice as much, the kernel's too,
and the generator was itself 160 ms late at its 99th percentile. That cluster also began cold at 40,000, and was 2 s behind after its warm-up.
Outside its fragment a busy node's query still takes about 57 µs: 17 in the socket, 15 in the session, 16 in routing and 9 in merging.
