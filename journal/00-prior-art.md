# What other range-sharded stores do, and what Shoal takes

## The problem

A hot spot of 1,000 devices draws 16,000 queries a second, appears within ten seconds, and is
somewhere else a minute later. Queries join and aggregate across shards, must be fresh, and should
not notice a dead node. Five systems have solved nearby problems. The facts below come from a survey
of their source, documentation and issue trackers that was made before any code was written. None of
them was run here, and the Spanner figures are second-hand.

## What they do

| | Split | Merge | Rebalance | Timestamps |
| --- | --- | --- | --- | --- |
| CockroachDB | Two ways, at 500 ms of CPU a second, after 10 s of sampling. Its CPU-based finder does not count the requests that straddle a cut | Same stores first, then a freeze of the right side and a commit on the left. Not within 5 minutes of a load split | Looks once a minute. Learner, then joint consensus. Leases move before replicas | Hybrid clocks that must be within 500 ms. Followers read only what is about 4 s old |
| TiKV | Two ways, on reads only, after 10 hot seconds, avoiding keys that half the requests straddle | Prepare on the source and commit on the target, with a quorum to roll back. Not within an hour | A central scheduler, after about 30 s of hot reports for reads and 3 minutes for writes | One oracle, behind a 5 s lease. Fresh follower reads ask the leader |
| YugabyteDB | On size. Both children get new ids, and files are hard-linked | The design that we read has none | Not surveyed | Hybrid clocks and 2 s leases. A read waits for each tablet's safe time |
| FoundationDB | On write bandwidth, several ways at once | When cold for 5 minutes | A central distributor that moves at most a fifth of an imbalance, or the hot spot would only change servers | One sequencer, asked once for a batch. Clients hedge within a budget |
| Spanner | On size and load, keeping interleaved rows together. Its manual advises splitting ahead of a surge | Not surveyed | Minutes | Clocks with a bounded error, which writers wait out |

Failover takes them between 3 and 20 seconds, because each must let a lease or a timeout run out
before anyone else may answer.

## What Shoal takes

- **Load as CPU time, with sampled spans** (CockroachDB), and **a penalty for straddled cuts**
  (TiKV). Shoal weighs both by cost.
- **Several cuts in one step** (FoundationDB). Three halvings at 10 s each would outlast half of a
  hot spot's life.
- **Rows that are joined stay together** (Spanner). A device is one point in the key space, so no cut
  can part its readings from its equipment row.
- **Align, freeze, commit on the left** (CockroachDB), with a deadline on the freeze.
- **Learner first, then a joint change** (CockroachDB and TiKV).
- **Closed timestamps** (CockroachDB), turned round: Shoal closes ahead of the clock, so a follower's
  read is fresh, and **the writer waits** (Spanner).
- **One clock read for a batch, and hedging within a budget** (FoundationDB).
- **One log for all of a node's groups** (TiKV), and **liveness by node pair** (CockroachDB).
- **Seeded simulation of the real logic** (FoundationDB).

## What Shoal leaves

- **Leases.** They are why failover takes seconds. Without them a false alarm costs one election.
- **Synchronised clocks.** A line's 7,500 sensors write 780 readings in any 500 ms, so every fresh scan
  would meet an uncertain value. A plant's clocks are also nobody's job.
- **An oracle with a leader.** Its failover would stop every query. The clock is a majority of keepers.
- **A central scheduler.** Each range's leader decides, and the two ends of a move may decline.
- **Splitting as the only cure.** Most of the hot line's CPU goes to queries over the whole line, and a
  cut only makes each of those ask one more node. Read replicas do that job
  ([balancing.md](balancing.md)).
- **Ten seconds of evidence.** Shoal acts after half a second, since a split rewrites nothing and a read
  replica copies only recent data. It is the undoing that waits.
