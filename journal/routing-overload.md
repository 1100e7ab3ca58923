# A saturated node must still run Raft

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
