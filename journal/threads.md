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
