# One allowance for work that can wait

## The problem

Transfers rested for a fixed sixteenth of the cores, backlogs for seven times their own time, and other background work and live writes not at all. A flood of writes gave other plants' queries a p99 of over 200 ms in its worst seconds.

## The design

As in CockroachDB's elastic admission, a share of the cores follows how long others wait. The [probe for threads](threads.md) and the line give the signal. Background tasks and backlogs spend from one bucket.

Live writes follow the same signal at twice the threshold, as a rate with a floor. A narrower window was tried first. It still let one request a node fill the cores, and by arithmetic it would hold back the usual ingest on a slow disk or a noisy host.

Three nodes shared two virtual cores of a busy host. One client sent 2,000 queries a second, and another `--scale 0.1 --set writes.speed=80`, in posts of about 20,000 readings. For small posts it had 2,400 gateways at a speed of 60.
Each figure is one run's query p99 in the worst 10 s, in ms.

| Step, each added to the last | Large posts | Small posts |
| --- | --- | --- |
| Before | 157 | |
| The allowance, with a window for live posts, and their pace after their queue | 71; 188 while traced; 129 | 553 |
| A rate in place of the window. A post that queues is skimmed for its devices, where decoding it had taken a quarter of the node | 121 | 340 |
| Posts of over 32 KiB wait before they are decoded, and are charged for their real readings | 63 | 1,655 |
| Small posts queue too in a flood, and are read ahead as costly work, 32 KiB at a time | 195 | 45 |

The worst seconds with large posts were mostly the flood's first, in which it copies its tables of rows and its ranges split. Rows are not paced. After those, a second's p99 was 15 to 41, where it had been 32 to 216.
I had expected that bounding large posts would do. Small ones were the worse case, since 800 of them on each node were read ahead at once, in the turns of cheap queries.

On a much slower host, in turn, the new program had 287 in the worst 10 s, the old one 2,064, and the new one again 3,981. **So the target of 50 is met only in most seconds on the quicker host.**
The last run was not traced. Probably the floor for live writes filled the cores by itself: each of the three nodes counted on two, so together they took 600,000 readings a second whatever waited.

## Tight cores

`control-room` at 12,000 to 15,000 queries a second took 1.3 to 1.5 of two cores. A usual second had a p99 of 10 to 25 ms, and none failed. **Most jumps had 100 to 300, so the target of 25 is missed.**
That is not background work. The new hot line is read without timelines, and each node builds about eight, which took 12 to 70 ms each. With 3 GiB a node their room is always half taken, so a build waits for 128 misses or more.

[Building after six misses in 150 ms](attempts/rushed-timelines.patch), with other readers waiting for it, made the jumps worse: 46, 352, 344 and 258 ms, against 22, 169, 147 and 102. A quarter of two cores cannot absorb 24 builds at once.
A timeline must become several times cheaper to build, or be built in pieces.

## Not done

Seals already go one at a time on a node unless they are urgent, and now rest. Copies that relieve a node still load as a user's work does. Long merges keep their own rest, which also spares an idle node's disk.

## The rules in detail, as of 0.6.0

### The allowance

Every 10 ms it is cut by a fifth or more if a message waited 2 ms for a core, or a statement 8 ms in line. Otherwise it grows by 2%.

| Work | Keeps to it by |
| --- | --- |
| Repair, moves, seals, merges, compaction, checkpoints, expiry and the scrub | Resting between turns. Each task still gets a sixteenth of a core, except for up to 5 s while statements wait 16 ms |
| Backlogs and backfills | Waiting to be decoded. A reading counts for 2.5 µs, and a quarter of that once backlogs have queued for 45 s |
| Live readings in requests of over 2,000, or 500 in a flood | The same, but they give way only to waits that are twice as long, and always get 100,000 a second for each core |
| Commits of over 128 rows | Waiting to begin, in a queue of their own. A row counts for 32 live readings, so each core always takes 3,000 a second |

A seal, a checkpoint or a compaction stops resting once writes would soon wait for it. Loading a [read replica](../docs/internals/replication.md#read-replicas) does not rest, as it relieves the node.
