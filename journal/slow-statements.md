# Saying where a slow statement waited

## The problem

Every slow spell so far had to be explained with a patched program and execution traces, and several never were. An operator had only a log line, from 500 ms on, with no cause.

## Options

| Option | Verdict |
| --- | --- |
| Spans for a tracing library, sampled | The slow statements are the ones that a sample misses, and a span for each step costs more than a small query |
| Rows in a table, or in the meta range | A slow cluster would get more writes just when it is slow, and none while it has no majority |
| Six sums in the session, which each wait adds to, and a bounded list in each node's memory | Chosen. A view asks the nodes, as `pg_stat_activity` does. A restart loses the list |

Time is taken only where something waits anyway, so a query that runs straight through reads no further clock. What no wait explains is execution.
A reply says where its own time went, and the asker divides its wait in those proportions, so parallel calls are not added up.

The time before the node reads a request cannot be seen from Go, and it is all of a pause. `TCP_INFO` has it, in the kernel's ticks. It is asked for only when batches are 10 ms apart, which on a busy node means trouble.

A flood of slow reports would push out the one slow panel that matters, so each second keeps three of a shape.

A pause is a late timer. The CPU that the process used meanwhile tells a stopped process from a busy one. A sync that spans a pause is not blamed on the disk. Events of one kind are gathered for a time that doubles,
since a starved machine with many nodes would otherwise flush the splits out of `shoal.events`.

A log line used to be written by whoever logged it, so a stalled disk could stop Raft's loop. Lines now go through a bounded queue.

## Cost

In two profiles of a fifth of `veltra`, with 2,200 to 3,500 samples each, all the counting of statements was 0.23 and 0.26% of a node's CPU, part of which was there before. The timer for pauses was 0.18 and 0.23%. It does not grow with the load.

Those were busy nodes, and hid a real cost on [quiet ones](sharing.md#200-nodes), which is now gone.

## What it found at once

| Seen | The view said |
| --- | --- |
| 600 ms in the first second of costly queries | The nodes got little CPU. It was the start of 160 `psql`, and came just the same if they only slept |
| Costly queries were not refused | They queued at the node that received them, which sorted, and not at the replicas |
| A change made wide queries wait for up to a second | All of it was `queue`, behind rests that were meant for a flood. See [sharing.md](sharing.md) |
