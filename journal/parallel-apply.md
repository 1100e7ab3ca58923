# Applying ranges side by side

## The problem

One goroutine ran Raft and applied every range of a node. With untidy gateways and four plants catching up, query p99 was seconds, healthy
ranges were said to have no majority, and leadership moved hundreds of times. The guess was that a flood into one range delayed closing for all.

`shoal bench --workload untidy` was built to test that. On `da6b425`, six nodes on 16 cores of a busy machine:

| | Query p99 once the backlog began | Failed queries | False alarms | Elections |
| --- | --- | --- | --- | --- |
| `da6b425`, 50 s | 4.9 s | 2,087 | 114 | 396 |
| Applying off the loop (0da0f98, e4bcb12), 32 s | 4.3 s | 0 | 71 | 262 |
| With [doors](doors.md) too (62d8777), 32 s | 0.6 s | 0 | 19 | 147 |

These are single runs, and other work shared the cores. About 100 elections in each come from the splits of the first load.

**The guess was a small part of the truth.** In the old profile the loop took 53% of a core on average, and 85% of that was applying. Moving that away cured neither
the stalls nor the false `58000`. The rest was the backlog's own cost, all at once: 192 requests of 1.7 MB were read and decoded together, and growing their buffers, the collector and write
barriers took 30% of all CPU. The benchmark did the same on its side, and held its own queries back by 1.4 s. It now encodes a few large requests at a time.

Applying apart is still needed. It is what lets one range wait for the disk, or commit half a million rows, while others close.

## The design

| Option | Verdict |
| --- | --- |
| A goroutine for each range, which owns its state | Splits, merges and snapshots change several ranges at once, and would need locks across them. Not built |
| Apply small entries on the loop, and large ones apart | A command of 30 bytes can resolve every intent of a range. Not built |
| One *job* for each range at a time, which gets a batch of writes and a copy of two stamps | Chosen |

The loop keeps all protocol state, and that describes the data as it was before the job. So nothing that reads it had to change. A job goes through the
scheduler like any background work, so a seed still repeats a run. Saving and forgetting are jobs too, and go first, or a flooded range would never get them.

A step that needs the data now can *finish* the job: it runs it if it has not started, and otherwise waits. That is one `sync.Once`, and is as deterministic
in the simulation. At first exports, and messages for a range that a split was about to make, used it too. A log of long steps showed the loop held for 60 to 155 ms during
a load of rows, beside false alarms. I took those two to be the cause, and they now wait for the job without holding the loop.

## A bug that 5,000 seeds missed

Raft reads the entries after its own applied index before it campaigns. I told it of applied entries at the next flush, but the log could be trimmed before that. The first run of the benchmark
ended a node during a handover. Simulated jobs took under 0.5 ms, so the window was hardly ever open. Raft is now told at once, and random faults include slow jobs.

## Before the log

An entry that closes waits for all that is before it in its own range. A leader could have 1 MiB there, which is 25 ms of applying, against a margin of 3 ms or more.

- Commands of readings went from about 11,000 readings to 4,000.
- Small writes pass large ones in the leader's queue, and one large write always has room, so neither starves.
- A range that closes ahead takes few large writes at a time. A fixed 64 KiB failed the flood test, whose disks take 10 ms: it allowed one write for each sync. The bound now follows the lead's margin.

## Leadership

Each false alarm moves all of a node's leadership. The time limit used to grow only after one. It now also grows when a frame comes just in time. I did not measure that alone.

## Scattered gateways

Applying a reading costs about 140 ns from a tidy gateway and 440 from one whose 250 devices lie among 12,000 (`BenchmarkGateways -lines 80`). Such a request enters a cold group for every three readings.
I expected that following the cache misses of eight groups side by side would halve it. It gave 423 against 439 in one run, and 526 and 546 against 457 and 469 in two longer ones. The time moved to the one miss that was left, which suggests
that page walks are the limit, and not misses. It was never committed. At Veltra's rate, with every gateway scattered, the difference is under half a core.

## New sensor names

Each new name copied all of its group's columns. A command of 100 names took 14.7 ms on average on the way to 350,000, and now 0.6 (`BenchmarkNewSensors`). Readers want one sorted list, so a tree would have slowed
every query. New columns instead join a list that is only appended to. It is sorted in once it is an eighth of the whole, or by the first reader, who walks all the names anyway.
