# No second history: suspects and quorums

**Problem.** A whole machine that is rolled back looks like one that has rebooted. Up to 0.5.0 a restarted bare majority served after 10 s, so a
rolled-back voter and one that had missed a write could go on without it. Every patch for the two histories that followed (leaps of terms,
skipped ids, a meta leader's tenure, rival pieces of splits) bred further cases, and five known losses and wrong answers were left.

| Option | Result |
| --- | --- |
| Keep the timeout, and go on patching | A model of one group loses a committed write in 12 steps |
| Remove the timeout, and have a rebooted voter ask the others | Ends the cases that were known, and changes no message. A removed voter's empty answer can still clear a suspect. It is what runs at cluster version 6, in `rejoin.go` |
| Change the counting inside etcd's Raft | Not tried: it would need a fork of the library |
| Witnesses that record a lagging voter before each commit without it | Not built. It alone cures a power cut unaided, but adds a protocol to every slow write |
| **Lives in each range's state, and a quorum counted outside Raft** | Chosen. It adapts the dynamic quorums of Dinis, Druschel and Rodrigues (NDSS 2023). [The rules](../docs/internals/replication.md#suspects) are in the manual, and [the price](lives.md) in the entry on lives |

## What the model had left out

- **A voter that is known to have forgotten** has no replica to vote with. Counted as absent, it made a cluster wait although all its machines had returned. It counts as a suspect that agrees.
- **An answer that waits for the disk** can leave after its sender was cleared, and pass for a trusted one. It is dropped once its term is decided.
- **A suspect that is far behind** does not know the range's members, and so not that the range waits for it. Neither the advice nor a vouch reached it, until the others told it.
- **Two rollbacks in turn** in the simulation first looked like a bug. A peer exposed the first one late, that node gave up all its replicas, and the second was then a second lost disk.

## Whether the tests notice

`internal/tests/sim/remove-safeguards` takes one part out at a time, and runs 1,500 seeds.

| Part removed | Noticed by |
| --- | --- |
| The quorum of elections; of commits | Seeds 251 and 119: two histories |
| That of marks at the leader; at a follower | Seeds 292 and 228: no serial order |
| Clearing only by a commit; no timeout | Seeds 300 and 127 |
| Pieces inherit lives; changes of members keep them | Seeds 48 and 99 |
| A voter that forgot is present | Seed 281: the cluster does not serve again |
| Either half of a joint configuration; no second vote; no late answers | No seed. Each has a test of its own that fails |
| A removed voter is not present | **No seed, and no test was named** |

## What is left

`rejoin.go` and `secure.go` serve clusters at version 6, and go when no release needs that. After a false `shoal vouch`, `diverge.go` stops a replica that meets the other history.
