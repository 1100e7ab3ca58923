# As few threads as keep queues short

## The problem

A fifth of `veltra` took about 40% of the cores of all of it. While a thread is idle, each goroutine that becomes ready wakes it. Most find nothing, and the rest move work to a cold core.
Switching and waking were 30% of a node's samples.

## What fewer threads gain

Six nodes on 16 virtual cores of a busy host. The number was changed within one run, every 5 or 6 s. Each figure is one such step.

| Threads a node | A fifth: cores | Query p99, ms | Full load: cores | Query p99, ms |
| --- | --- | --- | --- | --- |
| All five | 3.88, 3.69, 3.30; in a second run 3.25, 3.29 | 4.0 to 4.4 | 8.48, 8.94 | 10.6, 18.8 |
| Three | 3.04 | 4.1 | | |
| Two | 2.74, 2.93 | 4.6 | 8.22 | **74** |
| One | 2.58, 2.66 | 5.2, 7.7 | | |
| Following the queue, from one | 2.47, 2.57, 2.76 | 4.5 to 4.9 | 7.86, 7.92, 8.98, 9.31 | 9 to 14 |
| **Following the queue, from two** | 2.59 | 4.1 | | |

So it saves a fifth at light load, and at full load less than the noise. No fixed number serves both.

## Options

| Option | Verdict |
| --- | --- |
| Pin each node | Two busy nodes may land on one core, and a collection cannot borrow |
| Own event loops on locked threads | Every hand-over to or from a locked thread is a wake-up. Not built |
| Set `GOMAXPROCS` by CPU use alone | A node that gets half of each core would never seem busy, and stay on too few |
| Set it by CPU use, long tasks and a probe's lateness | Chosen |

The probe is a timer descriptor, every 10 ms. It is read through Go's poller, so it is as late as a message would be, whether Go's queue or the kernel's is the cause.
On a starved machine it is always late, so the node has all its threads, as before. Lateness alone is not enough, because tasks yield to the poller and so hide their own queue.

A change of `GOMAXPROCS` waits for any collection to end. The node starts its own collections, so it adds two threads first.

## What is left

On one thread, the runtime's monitor thread is 10% of the CPU. Any real system call, such as the log's, makes it poll every 20 µs again. Timer slack for that thread needs a privilege, and was [tried before](wake-ups.md).
Messages between nodes are 14%, and sleeping and waking 7%. These are paid for each round, and only fewer rounds lower them.

## What a second thread costs

Three nodes on six cores, with variants switched every 2 s in one run. Each figure is the median of five or six turns.

| Threads a node | A quarter of `veltra`: cores | Half: cores | Switches a second | p99 by turn, ms |
| --- | --- | --- | --- | --- |
| Following the queue | 2.09 | | | |
| Four | | 2.90 | 21,400 | 8 to 21 |
| Two | 1.77 | 2.60 | 15,300 | 7 to 22 |
| Two, pinned to two cores | 1.73 | | | |
| Two, and no goroutine wakes the other | | 2.45 | 9,100 | 24 to 41 |
| One | 1.22 | 2.32 | 7,200 | 16 to 37 |
| One, pinned | 1.36 | | | |

For the fifth row the runtime's count of spinning threads was raised by one, from assembly. That is the best that event loops of our own could do, and it gains 6% for three times the p99. So they were not built.
I had expected a fifth, and much from pinning. A batch's first query took 127 µs, its second 82 and its tenth 66, so cold code is also less than I had thought: the rest is each query's own data.

## One thread

On one thread, a trace showed what kept messages waiting for 6 to 14 ms: a sync that held the thread until the runtime's monitor noticed, and a collection every 4 s that lasted 130 ms. One-core machines always run so.

| Six nodes at a fifth of the load, switched as above. Each row adds to the last | Cores | Switches a second |
| --- | --- | --- |
| At least two threads | 2.69 | 33,700 |
| Every sync hands its thread over at once | 2.85 | 40,200 |
| The monitor has a millisecond of timer slack | 2.75 | 35,300 |
| One thread up to 0.45 cores, and two more for a collection | 2.50 | 31,800 |
| A jam adds one thread, which is given up after 100 ms | 2.37 | 25,200 |

The typical p99 was 4.3 to 5.6 ms in all. At half the load on three nodes, the first step again cost 5%, the second won that back, and the last changed nothing.
So only a lone thread hands over. A jam doubles the threads, and they stay for 200 ms. The slack needs no privilege after all, since a thread inherits it.

| Also tried or considered | Verdict |
| --- | --- |
| Collect every 16 s in place of 4, within three quarters of the heap and 256 MiB | Kept. With all the above, five one-core nodes at a quarter of the load went from a p99 of 13.4 ms to 10.5, and from 2.26 cores to 2.14, but from 2.5 GiB to 3.2. One run each. It is now half of the heap |
| One thread up to 0.75 cores | 2.86 cores against 2.90, on a slow host |
| Read clients every 4 ms | 2.86 against 2.90, and p50 rose by 1 ms. Posts keep the clock's rounds going anyway |
| A thread outside Go for the log's five calls, which would never wake the monitor | Not built. It might save 5% at light load, and would go around the file system that the fault tests use |

## The rules in detail, as of 0.6.0

### Threads and garbage collection

A busy node runs on as few threads as keep its queues short, since waking an idle thread costs CPU. It checks every 10 ms, and doubles them if a message would have waited for 8 ms.
The metric `go_sched_gomaxprocs_threads` shows the number.

The node starts each garbage collection well before Go would, so that no query or Raft message has to help with it. Meanwhile
the costliest tasks wait, and so does a user with very many costly ones. Setting `GOGC` gives the timing back to Go.

#### What cannot yield

Parsing a statement, calling a function on one value, and sorting a large batch of rows for the disk run to their end.
Large statements are therefore parsed on all cores but one. On a node with one core, Go interrupts such a step every 10 ms.
