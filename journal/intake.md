# Reading clients once a beat

## The problem

`veltra` took 12.5 cores on one quiet machine and 9.5 on another, against a target of 10, and Go's own profile looked flat.
Wake-ups were the guess. A `perf` profile, which sees the kernel, made it a fact: of all samples, 17% were in Go's scheduler,
7% in its monitor thread, and 25% in query fragments. The six nodes switched threads 110,000 times a second for 20,000 queries.

Each query woke threads twice. Its arrival woke one from the network poller, which woke another to take over the polling.
It then parked for the next clock round, up to 2 ms away, and was woken again. The first wake-up bought nothing.

The monitor thread was a surprise. It sleeps while a process is idle, and any ordinary system call wakes it, after which
it naps fifty times for 20 µs. Every read and write of a client's socket did that.

## Options

Six nodes on 18 cores of a machine whose other cores were busy, 20 s each. Runs of one build differ by about 8%, and the
generator's cores move with them, so they are given too.

| Option | Store's cores | Generator's | Switches a second | p99, p99.9 ms |
| --- | --- | --- | --- | --- |
| As it was (`a2d02d4`) | 8.2 | 2.17 | 110,000 | 6.0, 9.0 |
| **Read all sockets once a beat, with raw calls** | 7.2 | 2.15 | 71,000 | 5.1, 7.7 |
| The same a little later, with 6 threads a node | 7.6 | 2.20 | 70,000 | 4.7, 6.8 |
| With 3 threads | 7.3 | 2.35 | 54,000 | 5.7, 10 |
| With 2 threads | 6.5 | 2.24 | 52,000 | 6.2, 23 |
| Later again, two runs | 6.4, 7.0 | 2.06, 2.17 | 69,000 | 5.2, 4.8 |
| Built with that run's profile (PGO) | 6.5 | 2.10 | 67,000 | 4.5, 6.8 |

A timer slack of 0.5 ms for the whole process, tried on the old build, cut the monitor from 0.45 to 0.16 core and the total
not at all. The beat cut it to 0.11. Fewer threads still trade the tail for cores, so the default stays. A guided build
gained nothing that we could tell from noise, and rebuilds every dependency, so there is none.

Two more were only reasoned. Reading the peers' sockets on the beat too would make a keeper answer up to 2 ms late. A thread
of their own for those sockets might save 0.2 core, but would hold a one-core node's only processor.

## How

Go's poller cannot be told to leave a socket alone, so the socket is duplicated into an epoll set of our own. Nesting that
set in Go's would still wake a thread for each packet. So it lies in a second set, which is armed only when a beat finds nothing.

The snapshot is asked for by the batch, after its bytes are read, and the connections are woken when the clock has answered.
If it has not by the next beat they are woken anyway, so that a statement can be canceled and keeps its own deadline. Only
connections that are waiting for input are read, so a batch's snapshot is never older than a session's own last commit.

## The length of the beat

A statement waits half a beat on average, and a whole one at p99. Two runs of each in turn, on the same 18 cores:

| Beat | p50 ms | p99 in the worst 10 s, ms | Store's cores | Generator's |
| --- | --- | --- | --- | --- |
| 1 ms | 1.4, 1.4 | 3.4, 3.1 | 6.9, 6.9 | 2.14, 2.11 |
| 2 ms | 2.1, 2.2 | 4.3, 4.5 | 5.9, 6.6 | 1.95, 2.14 |
| 3 ms | 2.7, 2.8 | 5.5, 6.0 | 5.9, 6.6 | 1.99, 2.21 |

One millisecond takes a quarter off p99 for about a tenth of a core on each node, so `4b461a5` gave it to nodes with four cores or more.
Go's timers cannot do less than 1 ms in an idle process.

That was tuned on one machine. On a host half as fast, `veltra` then took 10.8 to 11.9 cores. Three short runs of each in turn, on
such a host, which also withheld about two cores:

| Beat, threads a node | Store's cores | p99, ms |
| --- | --- | --- |
| 1 ms, 6 | 12.6, 11.3, 11.1 | 10.9, 10.5, 10.2 |
| **2 ms, 6** | 10.3, 10.3, 10.6 | 8.2, 9.2, 9.5 |
| 1 ms, 4 | 10.5, 11.0, 10.9 | 11.0, 11.9, 14.6 |
| 2 ms, 4 | 11.3, 9.8, 10.7 | 34, 12.3, 17.2 |

Where wake-ups are dear, the shorter beat costs a core and buys nothing. `8a68b69` went back to 2 ms, except in a tree of relays, where
a statement waits at each level. A beat that follows the measured round trip might get both. It was not built: a read of the clock on the fast machine already takes about half a millisecond.

## A client that waits for each answer

The pace had a cost that the open-loop benchmark hid: a lone client got one query every 2.5 ms, whatever the query. Pacing
gathers nothing when everyone who could ask has asked. That is what the beat now looks for, three times running.

pgbench against one of three nodes, one device's means, simple protocol, 2 s each:

| Clients | Before, queries/s | After |
| --- | --- | --- |
| 1 | 400 | 3,100 |
| 4 | 1,570 | 11,700 |
| 16 | 6,200 | 42,900 |
| 64 | 22,900 | 118,000 |
| 256 | 92,000 | 181,000 |

The first idea was to stop pacing when batches are small. But an unpaced open load also has batches of one, so it would never
have started again. The rule as first built was held up for a second by any passing connection, which the timings of single
queries showed; it now allows for one.
