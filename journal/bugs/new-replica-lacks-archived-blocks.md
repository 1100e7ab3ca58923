# A new replica could be complete while it lacked archived blocks

**Found by** a review of the last release.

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
After 10 s a majority now goes on despite a doubt, though not despite a hole that the counts show. `TestAMajorityEndsItsDoubtWithoutAVoterThatStaysSilent` shows it.

**What no fix can find.** A block that every voter lacks, in a rollup that has also lost blocks to a retention or a deletion. The rollup's count is short either way, and nothing recorded how many readings were freed.

## A block that only a silent voter had

**How it showed.** Those 10 s ended the doubt for good. A voter that came later was never asked, so replicas gave different answers. If it had been replaced, it deleted the last copy. The fix's author listed that as a known issue.

**Fix.** The majority now only excuses its doubt. That is saved, passed on to new replicas, and ends once every voter has been asked. Blocks that come so late empty the range's caches. A replica starts to compare only once a leader has spoken to it,
so one that was removed still has its doubt when it is dropped, and the store then keeps links to all its files (`storage/doubt.go`).

**Tests.** `TestAVoterThatReturnsLongAfterAnUpgradeGivesWhatOnlyItHas`, which also fails if the caches are kept, and `TestAVoterThatWasReplacedBeforeItReturnedFromAnUpgradeKeepsItsFiles`.

**On the way.** Holding up the repair would leave ranges a replica short for a loss that is rare. Taking blocks from a removed replica was not built: its history may be one that a recovery has given up.

**What is left.** Answers lack such a block while its only holder is silent, and for good if that is replaced first: no command reads the kept files. `TestNoAnswerLacksABlockThatOnlyASilentVoterHas` shows the first, and is expected to fail.
A follower that has pulled the history keeps its copy until it is dropped.
A holder that ends its own doubt, and is lost again in the seconds before the others have asked it, keeps no files when it later learns of its replacement.

**Cost.** One more byte in a hole's record and in a piece. While a voter is missing, each start and each new replica compares such a range's keys again. A replaced node's old files take their room until an operator deletes them.

**Checked again.** The reason holds. The majority's files are the same whether or not the silent voter has a further block, so it must answer in both cases or in neither.
