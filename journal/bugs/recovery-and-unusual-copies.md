# Three kinds of copy that a recovery mishandled

**Found by** a tester, a model that wrote none of the code, by reading.

| Copy | What happened | Now |
| --- | --- | --- |
| Broken, and newer than the survivor | The new generation could be less than 1,024 above it, so its blocks of lost writes could pass for the new history's | The leap starts from it too. `TestARevivalLeapsFromTheGenerationOfABrokenCopyToo` |
| Missed a split, of which another piece lives on | It was not revived, so the rest of its span stayed unavailable | It is revived for the pieces that are gone. See below |
| Made at different moments, between which a range moved wholly | No copy has the range, though the docs said that any moments will do | Nothing can bring it back. The plan reports it (`TestARangeThatNoCopyHoldsIsReportedAsGone`), and reads and writes get `58000` (`TestARangeThatMovedBetweenTheCopiesIsRefusedAndNeverEmpty`, which passed before too) |

## A copy that missed a split

One save cuts the replica, makes each piece that is gone a new range with one voter, and deletes the rest. Separate steps could leave two ranges for the same keys after a crash.
The pieces always take new ids, since the old one may live on. For the same reason no entry is committed by force, and the old log keeps its votes.

Three more faults lay beside it:

- If the first piece lived on, its snapshot or its news deleted the whole copy before any operator could act. The copy is now cut, and the other keys stay as a remnant until newer replicas of them answer.
  Making the first piece wait instead would have cost it a voter. The remnant takes the writes at the end of the copy's log only if they are known to be committed,
  which they are if the same leader made the split. Others could leave blocks in the history that the first piece keeps.
- If the first piece survived without a majority, the older copy of the same id kept it from being revived too.
- A node deleted a replica on the directory's word alone, within 5 s, though every newer replica might be lost. It now asks those, and waits for one to answer.

**Tests.** `recovery`: `TestASurvivorThatMissedASplitIsRevivedForThePieceThatIsGone`, `TestACopyThatMissedASplitBringsBackThePiecesThatAreGone`, `TestAMajorityThatHasYetToApplyASplitIsLeftToIt`.
`replica`: `TestPiecesAreRevivedAllAtOnceOrNotAtAll`, `TestAPieceThatANewerRangeHoldsIsNotRevived`, `TestASplitInTheLogIsAppliedOnceAPieceOfItIsKnown`, `TestAReplicaThatWasMovedAwayStaysUntilANewerOneAnswers`,
`TestWhatASplitsFirstPieceLeavesOfAReplicaCanBeRevived`, `TestARemnantGivesWayToEachNewerReplicaThatAnswersOrArrives`.

**Cost.** A replica that was moved away keeps its space for one more round trip, or for as long as no newer one answers. A node that catches up across a split
saves the stale keys once more, and keeps their memory and space for some seconds longer. A remnant is stored as a range with an id of 2^63 or more. The order's messages gain fields.
