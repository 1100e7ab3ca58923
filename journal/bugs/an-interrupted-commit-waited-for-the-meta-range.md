# An interrupted commit waited for the meta range

**This bug is open, and the fix below was removed.** It left commits half done in [one](a-postponement-was-taken-for-an-abort.md) way and then [another](a-sweep-aborted-half-of-a-commit.md).
`TestRowsOfAnInterruptedCommitCanBeReadWhileTheMetaRangeIsDown` is expected to fail again. The rest describes the attempt.

**Found by** the model that fixed [the rows of a commit in doubt](rows-of-a-commit-in-doubt.md), as what that fix left.

**How it showed.** A node died in the last steps of a commit across ranges, as the meta range lost its majority. The commit's rows got `58000`, although all their ranges were healthy.

**Cause.** Only the meta range could settle a pending record, and a record did not say where the commit's others were.

**Fix.** From cluster version 6 each pending record names the next, in a ring. After a second's silence of the meta range, a reader or writer goes round it.
If one is confirmed it confirms the others, and otherwise it withdraws them all. For that to agree with any verdict, a coordinator now proposes its commit only once it has seen a record that is confirmed or disputed.

**What lost,** by reasoning. Aborting once all records are disputed is wrong, since readers dispute a slow commit and its coordinator then commits it by a verdict. Hence the new outcome.
Finding the other records by asking every range needs no format, but needs every range, and few clusters lose only their meta range.

**Tests.** In the simulation, `TestRowsOfAnInterruptedCommitCanBeReadWhileTheMetaRangeIsDown` now kills the coordinator at each step, and `TestACoordinatorAgreesWithWhatItsPartsSettledWithoutIt` wakes it at each.
600 seeds of `TestSeedsWithAMetaRangeThatKeepsFailing` passed. Their 90 rounds of a ring committed 55 times, aborted 12 times, and left 23 undecided.

**Still open.** The rows wait if one of the commit's other ranges is down too, if a record was disputed before the meta range was lost, if a coordinator's confirmations cross the withdrawals, or if a record that the ring needs is absent after the commit's 30 s.
In each, a verdict may exist that those who answer cannot know. Only a judge that every read needs anyway would end that. The clock's keepers are one, but have no log, and that was not built.
`TestRowsOfAnInterruptedCommitCanBeReadWhileTheMetaRangeAndItsOtherRangeAreDown` is expected to fail.

**Cost.** A device's key in each pending record, and one more outcome. The first request to meet such a row waits 1 to 1.5 s.
A coordinator that hears from none of its ranges in the last step gives `40003`, where a verdict could have committed it.
