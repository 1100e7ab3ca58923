# Holding backlogs at the door

> **Partly replaced.** Doors are now called write queues, and [one allowance](allowance.md) replaced their fixed rests.

## The problem

The [turnstile](backpressure.md#a-flood-of-readings) paced the start of posts by yields. It did not know a backlog from live readings, did not cover `COPY` or `INSERT`, and did not know
what a post cost other nodes, which is three times its decoding. On a machine with idle threads it let everything in. [Applying in parallel](parallel-apply.md) left query p99 at 4 s.

## Options

| Option | Verdict |
| --- | --- |
| Decode backlogs as background tasks | Most of the cost is applying, on other nodes, which no scheduler here sees. All bodies would still be in memory together. Not built |
| A limit on applying at each leader | The requests would be read, decoded and sent first. Kept only to protect [closing](parallel-apply.md#before-the-log) |
| A fixed rate | Too slow for an import into an idle cluster, or too quick for a small one. Not built |
| A bound on the readings between decoding and the log | Chosen. It is clocked by answers, so it feels the whole path |

A backlog is known by its readings' age. Size would miss one that comes in small requests, and would throttle a large live gateway. So there are two doors, and small live requests pass both.

The old objection to a bound was that a slow sender holds its place. A place is therefore a lease of a quarter of a second. That also covers a range that does not answer, and lets the door stand
before most of a body is read, so the queue is in the senders' sockets.

While a node answers queries, a backlog's place stays empty for a multiple of the time that it was taken. A busy cluster is slower, so the rest grows by itself. A cap on it keeps the backlog moving.

As first built, a fleet that always delivers a minute late would have been capped for good, on an idle cluster too. I found that by arithmetic, and not in a run. The rest now fades once requests have queued for 15 s.

| `untidy`, 6 nodes on 32 idle cores, single runs | Backlog in after | Query p99, worst 10 s |
| --- | --- | --- |
| 8,000 readings a core, rest 3 times | 6.3 s | 33 ms |
| 3,000 a core, rest 3 times, and a lead that shrinks more slowly | 8.3 s | 38 ms |
| The same, with no flushes on round times | 6.7 s | 21 ms |

Slowing the backlog helped less than I expected. The worst second was mostly its first. `COPY` and `INSERT` were then decoded before the door, so they now wait after their first rows.

## Huge posts

A post of 62 MiB became 6 GB of readings at once. Decoding it in the order of its lines would be easy, but a request may be out of order, and a file written newest first would then be rejected as late. Compact copies
of all readings would still take 24 bytes for each four of text. All the readings of a line share a device and a time, so the first pass keeps 24 bytes a *line*, and the second decodes lines by device and time. That doubles the decoding of such posts only.

On three nodes, 62 MiB with 6.5 million readings, newest first, took 5.2 s, and the receiving node peaked at 365 MiB. The same too far in the future took 7.6 s.

## Flat out

No part of the profile stood out: applying 35%, the HTTP handler 37%, checkpoints 7%. What was changed:

| Change | Why |
| --- | --- |
| Three `append`s in one assignment became three statements | Go stores only the length when a statement appends to its own slice. The other form cost 2% of all CPU in write barriers |
| A post reuses the clock read that authorised it | One wait and one wake-up fewer |
| A column whose backlog comes in small pieces gets a log three times as long | A fold copies the whole tile. Applying went from 225 to 172 ns a reading |
| Sorting moves runs of one device, and compares by pointer | Scattered requests spent 4% of all CPU sorting 64-byte readings |
| `COPY` and `INSERT` borrow their buffers | Each statement allocated several times its text |
| The log may grow with the node's memory before ranges are saved | At 4 million readings a second, 256 MiB is six seconds |

## Where it ended

`6148cfd` against `da6b425`, in turn, on 32 virtual cores. The host kept those waiting for 33 to 118 s in all during each run with `untidy`, so the tails are partly its own.

| | `da6b425` | `6148cfd`, three runs |
| --- | --- | --- |
| `flood`, million readings a second | 2.45, 2.22, 2.47 | 3.08, 3.00, 3.34 |
| `untidy`, query p99 in the worst 10 s, ms | 1,130 (one run) | 71, 144, 47 |
| Backlog in after, s | 3.7 | 19, 15, 14 |
| False alarms | 80 | 1, 1, 1 |
| Cores, and GiB | 13.4 and 7.9 | 13.7 to 14.6, and 10.4 to 10.8 |

The aims were 4 million readings a second, 10 ms and 12 cores, and all three are missed. A usual second has p99 of 12 to 20 ms, where `da6b425` had 9 to 20 behind its longer lead. The worst seconds now
fall outside the backlog as often as in it, so a slower door would not help. I did not find their cause. The slowest pace (rest 7 times) was not shown to beat the earlier ones, whose runs had a calmer host.
