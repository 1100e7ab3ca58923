# A new replica could be complete while it lacked archived blocks

**Found by** the review before this round.

**How it showed.** After a replica was moved while its range was written, it lacked whole blocks of 128 readings for good. It voted,
answered without them, and passed the hole on to replicas that pulled from it. No fault was needed.

**Cause.** A command shows a folded column at once, and hands the fold's blocks to the writer only when it ends. `history.prepare`
took blocks that count as archived to be ahead of its own job in the writer's queue, so a pull in between found them nowhere. Nothing checked the result.

**Fix.** `prepare` waits for those blocks. A pull now ends with a check of blocks against the counts of rollups (`holes.go`), which needs
no peer: the last of any run of missing blocks is always counted by a rollup that is there. The same check runs once on a folder of an
earlier format. A replica with a hole refuses archived reads, and asks each voter. It still votes and serves pulls, because all three may have holes.

**Tests.** `TestHistoryFromAPeerInTheMiddleOfACommandIsWhole`, `TestEveryMissingBlockAndRollupIsFound`, `TestAPullThatLeavesAHoleIsNotComplete`,
`TestAHoleInAnOlderFolderIsFoundAndMended`, and on real nodes `TestReplicasWithHolesAreRebuiltFromTheirPeers`.

**On the way.** Treating a hole as an ordinary gap would have stopped any range whose replicas all have one. Comparing all keys with the peers
at the upgrade would have kept every replica from answering meanwhile.

**Cost.** Range data format 4. The first start reads the whole archive, and a pull reads what it stored once more. For blocks that no voter has, see [the sequel](hole-on-every-voter.md).

## Beside expired or deleted readings

**Cause.** The check excused any rollup that a retention or a deletion had reached, since its blocks may rightly be gone.

**Fix.** A retention excuses only what lies before the first block that it has left. Where counts can prove nothing, the keys are compared after all: at the upgrade, a range with a retention or a correction
gets a doubted hole, which ends once every voter has been asked, or one that is sure. Pieces of history carry the doubt to new replicas.

**Tests.** `TestAHoleInAnOlderFolderIsFoundBesideExpiredReadings`, `TestAHoleThatNoCountCanShowIsMendedFromAPeer`.

**Cost.** After an upgrade such a range refuses reads of its archive, and its nodes are not ready, until its voters have compared their keys. That reads the archive several times more.

**On the way.** At first it waited for every voter. A tester found that one node which did not return from the upgrade then kept its ranges from serving their history, and from being repaired.
After 10 s a majority now ends a doubt, though not a hole that the counts show. So a block that only the silent voter has goes unseen, as one that none has does. `TestAMajorityEndsItsDoubtWithoutAVoterThatStaysSilent` shows it.

**What no fix can find.** A block that every voter lacks, in a rollup that has also lost blocks to a retention or a deletion. The rollup's count is short either way, and nothing recorded how many readings were freed.
