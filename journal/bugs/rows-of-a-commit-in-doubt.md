# Rows of a commit in doubt waited for another range

**Found by** a review of the last release. `shoal torture` then met it in CI, in its scenario `lost-majority`, and again in one of 48 runs of that scenario.

**How it showed.** A commit across ranges was being decided as the range of its lowest device lost its majority. Until that range was back, queries and writes that met its rows in healthy ranges got `58000`.

**Cause.** Only that one range recorded the outcome. The `Decide` might be on two of its three disks or on one, and the healthy ranges could not tell which.

**What failed first.** The window was narrowed, and the rest was argued to have no fix, since keeping the record elsewhere would only move the range whose loss blocks. That argument was wrong:
it assumed that the deciding group is needed by every commit. It can instead be one that is asked only after a fault, so that it takes two losses to block.

**Fix.** Each range of a commit has its own record. All become ready, and then all are confirmed, which is the commit. A range that is cut off from the others asks the meta range for a verdict:
to commit if its record is confirmed, and otherwise, having made sure that it never will be, to abort. [Routing](../../docs/internals/routing.md#interrupted-commits) has the rules. The meta range has five voters from five machines up, so the loss of two does not stop it.

**On the way.**

- One record for the commit, and a mark on each intent, was dropped at the design: a stray copy of a `Prepare` could leave an unmarked intent after the commit, and so get it aborted elsewhere.
- Readers at first waited 500 ms for a dead coordinator, which `TestOthersFinishACommitWhoseCoordinatorDied` caught. A shorter wait would have let them abort every slow commit. So a reader now only has the commit put off past its stamp.
- A tester paused a node with 200 commits under way. Readers settled them one after another, and got `53000` for seconds. They now take 64 at a time (`TestAReaderSettlesManyInterruptedCommitsAtOnce`).
- Readers still aborted a commit that had been ready for 500 ms, so one slow range and one dashboard starved every large commit. They now only put it off, and a node's readers share that (`TestReadersDoNotStarveALargeCommitWhoseOtherRangeIsSlow`).
- At first they did so for all of its 30 s. Another tester killed a coordinator, and its rows' readers then wrote to the meta range four times a second for that long. They abort it at 4 s (`TestReadersSoonEndTheCommitOfACoordinatorThatHasDied`).
- The same tester read that a burst of proposals could push a catalog change out of the meta range's memory of commands, and so have it applied twice. They are no longer remembered (`TestProposalsPushNoOutcomeOut`).
- And showed that a `TRUNCATE`'s fences all named its first range's record, so that healthy ranges refused inserts for 29 s. A fence now names its own range's.
  A range with none of the rows at first had no record, and still waited. It now keeps one at the lowest device that it could hold, so a `TRUNCATE` takes four more commands in each such range.
  With those steps it [ran out of time between distant nodes](truncate-ran-out-of-time-between-distant-nodes.md).
  `sim` `TestAFenceInARangeWithoutRowsNeedsNoOtherRange` loses the first range and the coordinator at each step, and `TestFences` runs fences under the seeds' faults.

**Tests.** `sim` `TestRowsOfACommitInDoubtCanBeReadInARangeThatHasItsMajority` loses either range at each step, with and without the coordinator. Four more in `doubt_test.go` cover slow commits and forgotten verdicts.
The seeds ask for about eight verdicts each, and `remove-safeguards` takes out three of the rules. `storage` `TestAPendingRecordKeepsItsIntentsUntilItIsResolved` and the tests of `verdicts` check the parts.

**Still open.** With the meta range down too, an interrupted commit's rows wait for it. `TestRowsOfAnInterruptedCommitCanBeReadWhileTheMetaRangeIsDown` is expected to fail.
Keeping the verdicts with the clock's keepers would end that, since nothing is read without them. It was not tried: they have no log.

**Cost.** A commit across ranges takes three rounds of each range's log, where the last release took two, and only one range saw the second. A reader that meets one in its last two rounds waits for it, for up to 50 ms and three more rounds.
Records have three more outcomes, the meta range stores verdicts, and reads have one more task.
