# Refusing only a lasting overload

> **Partly replaced.** The line now refuses by its length, and [judges by its answers](excess.md) whether that pays.

## The problem

A node refused at most every second statement, and only after 200 ms. So it disposed of about 1.5 times its peak, the rest queued in clients' pools, and soon no answer came within 2 s.
The same rule, and three more for scans, refused queries after any stall of a quarter of a second.

All figures are single runs on four virtual cores of a busy host. One core's peak was between 9,000 and 22,000 queries a second from one minute to the next, so read them as ratios.

## The design

All queues share one test: a second of standing, without shrinking by a quarter. The line then refuses whatever has waited 10 ms. Serving the newest first was not needed, since dropping from the head keeps the line as short.

A node cannot see its clients' queues, so after a stall it looks overloaded for as long as it catches up. It therefore counts how many fewer reads than usual it has ended, and refuses nothing while it owes any, for up to 5 s.

| Case | Before | After |
| --- | --- | --- |
| One node, at about 1.2 times its peak of 21,000 | | 19,000 answers a second, most within 12 ms |
| One node, at about 2.8 times 10,000 | None from the fifth second, and normal 3 s after | |
| Three nodes on two cores, at about twice 30,000 | | 18,000 to 21,000, and normal in the first second after |
| One node, offered 36,000 as its peak moved between 10,000 and 22,000 | None from the fourth second | 2,200 to 17,000, and normal 1 s after |
| The same at three to four times the peak, twice | None from the fifth second | About 1,700, and none from the eighth |
| All three nodes stopped for 1 s, at 17,000 a second on 6,000 connections | 468 refused | None |

**The target of 80% at 2.5 times is missed.** A refusal took 15 µs where an answer took 50, and half of it is the socket. At that ratio 2.5 times leaves 36%, and past 3 times nothing.
The simulated line, whose refusal costs an eighth, keeps over 70%. Refusing in the poller with prepared bytes might halve the cost, but must first know that the text only reads.
A refused prepared statement was sent in two writes, and made the poller expect a ping. Both are gone, and were not measured apart.

A pool that is too small to make the line 100 ms long still hides its queue, and is never refused.

## Clients that ask again at once

They look like a pool that is draining, and would turn the node into a machine for refusals.

| Option | Result |
| --- | --- |
| Give up once 85% have been refused for 2 s | It gave up on a real pool at 2.5 times, which then got no answer in time |
| Two stages, of 7 and 31 refusals in a row, for 3 s each | The same at 2.9 times |
| **15 in a row, and give up for 32 s after 8 s at 90%** | Chosen. In the simulated line such clients keep 80% of the peak |
| A fixed half of the time for refusals | By arithmetic, they would keep half for ever. Not built |

## Work that has begun

Reads of writes and of open transactions are marked, and pass. That repeated [an earlier mistake](bugs/a-flood-of-queries-got-an-insert-refused.md): 1,200 sessions that each insert 1,000 rows in a transaction, on a node of 512 MiB.

| | Commits in 12 s | Most memory, MiB |
| --- | --- | --- |
| Before | 144, 125 | 529, 502 |
| All such reads pass | 2 | 643 |
| Past 64 of them, costly ones are judged as queries | 111 | 673 |
| **That, with no second of patience** | 123, 91 | 529, 528 |

With 5,000 rows each, every version tried ended fewer than 20. They all take turns and hold memory, so none ends. Large writes need a queue in front of their statements, which was not built.

The promise check's `flood` passed after the marks, and again after that. An earlier run of it failed, during which the whole machine stood still for three minutes.

## Cores that the host takes

On 36 machines, nodes had refused at 1.4 of four cores, and the rule of few threads was suspected. A program of high priority took each of three cores for 60 ms in 110 on average, and held the threads that were on it, as a host does.

| 19,000 queries a second | Cores used | Slow statements' wait in their own queue, ms | Refused | p99, ms |
| --- | --- | --- | --- | --- |
| Before | 0.96 | 91 | 1,350 | 274 |
| After | 0.75 | 78 | 0 | 239 |
| After, always on all threads | 0.78 | 129 | 0 | 319 |

So admission misjudged, and the rule of few threads did not: a trace showed it on all threads throughout. The waits remain. A collection then takes 270 ms, and at times no core is left.

## Logins

Each eviction from a full lobby shortened the next login's time, so a slow client never finished one. Now nobody under 10 s old is evicted while any login takes steps, unless evictions have outrun logins.
With half a core for 10,000 TLS logins, 3,750 had got in and 160,000 attempts were closed. Now all were in after 11 s, and none was closed. With a whole core both took 4 s.
