# A saturated node must still run Raft

> **Partly replaced.** Work now takes turns in [one scheduler](scheduler.md), and a node refuses only [a lasting overload](lasting-overload.md).

## The problem

With 12 one-core nodes, a hot spot that jumps overloads three of them until the balancer has added read
replicas. Those nodes then reported ranges without a majority, and a read replica took up to 10 s to add.

## What was wrong

The first design bounded the reads that a node takes, and gave heavy reads a lane, but let light reads run
as plain goroutines. On one core no bound ever saw a queue: each scan ran to its end, and the backlog sat
in Go's run queue. Go polls the network only when that queue is empty, or every 10 ms from its monitor
thread. So each Raft message, clock answer and probe waited behind hundreds of scans.

## Options

| Option | Result |
| --- | --- |
| `runtime.Gosched` between batches | The queue is still never empty, so the network is read every 10 ms at best. Reasoned from the scheduler's rules |
| A short sleep | The first version did this for heavy reads on one core. A sleep takes at least 1 ms here, so it idles the core |
| A lane for light reads too, whose holder waits on a pipe that it has just written to, once for each millisecond of work | Chosen. The other scans block in the lane, the run queue drains, and the very poll that finds Raft's messages wakes the holder |

`line-storm --scale 0.1`, 12,000 queries/s, a jump every 10 s, 28 s, runs alternating on a busy shared
machine:

| | p99, ms | Worst second's p99, ms | Write p99, ms |
| --- | --- | --- | --- |
| Before (16d64c8) | 438, 2,376 | 659, 2,687 | 182, 287 |
| After (11c2a0d) | 27, 83 | 49, 181 | 93, 95 |

## Refusing

Four one-core nodes were offered 45,000 queries/s over 2,000 connections, before the lanes. They answered
about 23,000 a second, failed no write and refused nothing: with 500 connections a node, the queue was in
the client, where the store cannot see it. The only place where a larger backlog shows is among the
statements that wait for their snapshot, so that count is now bounded, and refusing there skips the clock
read and the scan.

A bound on waiting time was rejected without a trial. A slow clock or a noisy machine would trip it, and
turn slow answers into errors.

That bound alone still collapsed. Four one-core nodes under a checked load of 3,000 queries/s were offered
32,000 more line queries a second over 3,200 connections, for 10 s (one run each, shared machine):

| | Excess queries answered | Refused | Usual p99 again after |
| --- | --- | --- | --- |
| Bound on waiting statements only | 19,928 | 247,667 | 2 s |
| Any `53000` tightens the bound, which then counts running reads too | 84,387 | 234,182 | 1 s |

At first most refusals came from the replicas' lanes, after a clock read and a request to each of three
full nodes, so refusing took the cores. Neither run had a wrong answer or a `58000`.

## The rules in detail, as of 0.6.0

### Overload

Past capacity, a node keeps answering as many queries as it can, and the rest get `53000`. Work that has begun is finished: no read is refused for want of room if it is for a write,
or for a later statement of a transaction. Only where 64 such scans are under way are further costly ones judged as queries.

One function, `admission.Admit`, refuses work, by its kind, user and cost. The [scheduler](../docs/internals/scheduling.md) only orders what was admitted.
A queue is *overloaded* once it has stood for a second without shrinking by a quarter. A node that has ended fewer reads than usual is catching up after a stall, and waits for up to 5 s.

| Queue | Stands from | Once overloaded, refuses |
| --- | --- | --- |
| The line of statements | 100 ms, and 96 for each core | Plain queries that have waited 10 ms, so that the queues in clients' pools drain too |
| The scans of a [tier](../docs/internals/scheduling.md#tiers) | 250 ms. At 1 s it is overloaded at once | Those of a user who has 32 there. One that proves costlier moves to its new tier, and after 50 ms goes on |

Costly reads are also refused while cheaper ones are, and any work at a [limit](../docs/internals/routing.md#limits) on its number.
If the line refuses nine in ten for 8 s, its clients probably ask again at once. For the next 32 s it refuses only what has waited for a second.

Refusals also shape what nodes send:

- A node that was refused keeps a shrinking window of reads in flight to that replica. It refuses the excess itself, which costs no message.
- A node whose own copy is busy asks another only if that is much quicker, so that busy nodes do not pass reads around.
- A node sends at most 20,000 refusals a second for each core. Clients that ask faster wait up to 1 s for theirs.

### Limits

| What | Limit |
| --- | --- |
| A wait for room in a leader's queue | 250 ms, or 30 s for a large write. Then `53000` |
| Lost replies to one long scan | Four in a row. Then `53000` |
| Reads under way for a node's clients, and writes | 8,192 of each. A read does not count while it waits for its client |
| Cheap reads that a node is serving | 250 ms of them, but 96 to 2,048 a core |
| Costly scans that wait at a node | 256, and 64 of one user's if they would take a second |
| Reads that wait at a node for a stamp to close | 4,096 |
| Requests that wait in one of the write queues: for live readings, backlogs and backfills | 4,096, for up to 30 s |
| Commands in flight for one write | 32 |
