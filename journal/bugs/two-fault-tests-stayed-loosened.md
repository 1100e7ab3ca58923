# Two fault tests stayed loosened

**Found by** a model that reviewed the changes to fault tests.

**How it showed.** `shoal torture` only counted a young snapshot's `72000` near a start on an old disk. `TestAdoptions` and `TestBarrings` started a refusal's 2 s again at every fault.

**Cause.** Each excuse had been added after a failure, and covered more than that failure.

**Fix.** Both are gone, and the system did not have to change. [The record of changed tests](../changed-tests.md#the-last-two-loosened-tests) has the runs, and what a longer search may still find.

**Tests.** Those above, `TestOnlyASnapshotThatHasHadItsTimeMayBeLost` and `TestARestoreThatWaitsForSlowDisksIsRefusedWithinTwoSecondsOfALaterOutage`.
