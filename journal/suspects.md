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

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Who says that a voter is suspect? | The sender, in one byte before the message, as in the model | The receiver, from its own record. A candidate that has not applied the clearing entry then distrusts a cleared voter for ever |
| How is Raft kept from counting majorities? | Trusted votes pass at once, and those of suspects wait for a quorum. Commits are gated where they were already released | Holding back all votes would have changed every healthy election |
| What kind of entry records lives? | An ordinary one, which starts no generation | As a change of members it would wait for merges and joint configurations, and make others' plans stale |
| When does a range come under the rule? | With its first such entry, which names all members that are up | I first built it by member. A voter that was rolled back to its first snapshot then had no life, and fell back to the weaker check |
| What does a vouch do? | Clears the life, and skips 2^24 terms | Without the skip, a false vouch reuses terms, and no replica can see the conflict |
| What does `shoal recover` do with a waiting majority? | Vouches for its survivors | Reviving them would throw away a sound replica of each range |

## What the model had left out

- **A voter that is known to have forgotten** has no replica to vote with. Counted as absent, it made a cluster wait although all its machines had returned. It counts as a suspect that agrees.
- **An answer that waits for the disk** can leave after its sender was cleared, and pass for a trusted one. It is dropped once its term is decided.
- **An acknowledgement of a suspect that is then cleared** has to be asked for again, or its entry waits for the next write.
- **A voter whose store is empty** needed a snapshot from a range that could elect nobody without it, and whose snapshots were too old. It now says how far its log is committed. One of 3,000 seeds found that.
- **A suspect that is far behind** does not know the range's members, and so not that the range waits for it. Neither the advice nor a vouch reached it, until the others told it.
- **Two rollbacks in turn** in the simulation first looked like a bug. A peer exposed the first one late, that node gave up all its replicas, and the second was then a second lost disk.

## Whether the tests notice

`internal/tests/sim/remove-safeguards` takes one part out at a time, and was given the 300 runs of `TestRollbacks` alone. All 300 pass with nothing taken out.

| Part removed | Noticed by |
| --- | --- |
| The quorum of elections; of commits | Seeds 251 and 119: two histories |
| That of marks at the leader; at a follower | Seeds 292 and 228: no serial order |
| Clearing only by a commit; no timeout | Seeds 300 and 127 |
| Pieces inherit lives; changes of members keep them | Seeds 48 and 99 |
| A voter that forgot is present | Seed 281: the cluster does not serve again |
| Either half of a joint configuration; no second vote; no late answers | No seed. Each has a test of its own that fails |
| A removed voter is not present | No seed, and at first no test. `TestOnlyAVoterThatHasNotGivenItsReplicaUpCountsAsForgetful` now fails |

## The price

Simulated time in the replica's test cluster, with three voters and syncs of under 1 ms. Each figure is the median and the worst of 21 seeds, in ms. Both columns are this release.

| Event | Before finalizing | With the rule |
| --- | --- | --- |
| A write | 1.1, 1.4 | 0.8, 1.3 |
| A write with one slow voter | 1.9, 2.5 | 0.9, 1.4 |
| A write with one dead voter | 2.0, 2.7 | 1.0, 1.5 |
| A rebooted voter is cleared | 16, 16 | 4, 19 |
| The first write after a power cut of all | 245, 248 | 132, 134 |
| The first write after all are killed, and two start | 660, 661 | 635, 636 |

Release 0.5.0 took over 10 s for the last. Writes are quicker because they no longer wait for a second round. So after a false vouch, a holder cannot tell that its last 64 ms were acknowledged.

I also deleted the rule that a node with a stopped replica keeps its others. Choosing that node's history then lost a range, so it is back.

## What is left

`rejoin.go` and `secure.go` serve clusters at version 6, and go when no release needs that. After a false `shoal vouch`, `diverge.go` stops a replica that meets the other history.

## The rules in detail, as of 0.6.0

### Suspects

| Rule | Reason |
| --- | --- |
| Votes, acknowledgements and answers to marks say whether their sender is suspect | Only the sender knows its present life |
| Some voters are a *quorum* if those that are not suspect are a majority, or if the absent ones and one more are no majority | Any two quorums then share a voter that has forgotten nothing |
| Elections, commits and marks need a quorum, in both halves of a joint configuration. Voters change only through those | A suspect may have forgotten a vote as well as an entry |
| A suspect is cleared when it applies a committed entry that names its life, and never by a timeout. The leader proposes that entry as soon as it hears of the life | The member then holds all that it helped to commit, and no answer from an earlier life can decide anything |
| A suspect candidate gets no second vote from one voter in one term | It may have led that term already |
| The pieces of a split inherit the lives, a merged range keeps the left side's, and a new member is suspect until its life is recorded | A split or a snapshot can make a replica that the disk has forgotten |
| A voter in a new epoch counts as a suspect that agrees, unless it has given its replica up. The others must still be a majority | A range whose machines all return serves unaided, even if one disk was old |

| Voters | A quorum |
| --- | --- |
| One or two | All |
| Three | Two that are not suspect, or all three |
| Five | Three that are not suspect, or any four |

A peer that exposes a rollback later still starts a new epoch, so the node then rebuilds its replicas though they were cleared.
Raft itself is unchanged. The host holds back the votes of suspects, and releases Raft's commits only once they have a quorum.
A range with a majority and no quorum [waits](../docs/operate/recovery.md#when-a-rebooted-majority-waits), and refuses with `58000`. It tells its suspects so, since they may be too far behind to know.

### Before an upgrade is finalized

Release 0.5.0 knows no lives. A range records them once its leader knows of cluster version 7, in an entry that names all members that are up. Until then, and in an image from before then, a weaker check applies:

- After a reboot, a replica asks the other voters where their logs end. It helps nobody to lead or commit until those that have answered would be a quorum with it, and then nobody with a shorter log to lead. A voter that has since been removed can mislead it.
- A node of 0.5.0 gives up that wait after 10 s. So a write is answered only once it is on all of three voters, or four of five, or else a majority has logged its commit. Its holder can then always tell that it was lost.

Finalizing is refused while a replica has stopped with a history of its own.
