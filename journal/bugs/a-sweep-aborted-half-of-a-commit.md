# A sweep aborted half of an acknowledged commit

**Found by** a second model that tested the fix for [interrupted commits](an-interrupted-commit-waited-for-the-meta-range.md), by reading it. That fix caused it, so no release has it.

**How it showed.** On nine real nodes, a coordinator lost its links to one range after both had confirmed some `INSERT`s. The other range got its last write half a minute later, and then the meta range went down.
Six acknowledged `INSERT`s were left with one row of their two.

**Cause.** A record does not hold its deadline, so the sweep for abandoned commits guesses a later one. That is harmless for the record that it has just seen, but the ring carried the guess to the commit's other records.
An idle range's stamp stands still. If it lay between the two deadlines, the range took its committed, expired record for one that was never made, and recorded an abort. The ring then applied that to the confirmed record.

**Fix.** The ring, the links and the withdrawn outcome are removed. Commits are decided, and their records stored, as in 0.4.0.

**What lost.** Sending the clock as the floor of the ring's commands would close this order, by reasoning. But this was the [second](a-postponement-was-taken-for-an-abort.md) half commit that 600 seeds had missed,
and all that the ring gained was to avoid an explicit refusal during a double fault.

**Test.** `TestASweepDoesNotTakeAnExpiredRecordForAnAbort`, in the simulation.
`TestACoordinatorDoesNotTakeAPostponementForAnAbort` now demands success in place of `40003`. The ring's test of a waking coordinator stays, as `TestACoordinatorAgreesWithWhatAReaderSettledWithoutIt`.

**Cost.** The rows of an interrupted commit get `58000` until the meta range is back. `TestRowsOfAnInterruptedCommitCanBeReadWhileTheMetaRangeIsDown` has its form of 0.4.0 again, and is expected to fail.
