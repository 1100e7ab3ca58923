# A hole on every voter was given up by itself, or refused in silence

**How it showed.** If release `8c18952` had left every voter without the same blocks, the range logged an error and answered without them. If damage had, it refused all reads of its
archive, while `/ready` and `shoal.ranges.problem` showed nothing, and `shoal recover` found nothing to do.

**Found by** the author of the audit and the rescue, as their known limits, and a tester, a model that wrote none of the code.

**Cause.** A voter with a hole counts as complete, so that its range can commit. Health and recovery took that for whole. So a recovery from such a voter also salvaged nothing, and did not warn.

**Fix.** What the audit finds on every voter is saved as lost keys, like damage. Reads that may meet them are refused, by table, span of devices and partition. Health and recovery know of holes.
`shoal recover` halts the range's replicas, and then revives the newest.

**Could a healthy folder be refused?** The audit reports a rollup and blocks that disagree over readings which neither a deletion nor a retention touches, so two ways to answer one query would differ. That is an argument, and no proof.
So the storage tests of both releases wrote random histories, and the new code opened the folders. Of 384 taken as after a power cut, 6 showed a hole, all in histories with deletions: blocks are freed before
the deletion is saved. Of 436 with deletions, taken after the log was replayed, none did. So a hole is now judged only after the replay (`TestAHoleIsJudgedOnlyOnceTheLogIsApplied`). A false alarm would show as a problem, and `shoal recover` would end it with no reading lost.

**On the way.** Reviving a range that still commits would lose writes, hence the halt. Giving the hole up in place would leave rollups that count the missing readings, so each new replica would find it again.
Running the audit again to see whether the hole has gone would give it up as soon as a retention reached its hour.

**Tests.** `TestAHoleThatNoVoterCanFillRefusesOnlyWhatMayBeInIt`, `TestARangeWithAHoleIsRevivedOnlyOnceNoneOfItsReplicasCommits`, and on real nodes `TestReplicasWithHolesAreRebuiltFromTheirPeers`.

**Cost.** Such a range's voters are not ready, and it frees no deleted blocks. After a restart it commits nothing until they have compared the hole's keys. The refusal is wider than the hole, by up to a partition
of 19 hours and all earlier times. A halt is only in memory: two halted replicas that both restart before they are replaced could commit again.
