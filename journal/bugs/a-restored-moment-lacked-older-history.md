# A restored moment lacked the history that a longer retention had let in (B813)

**How it showed.** A restore gave 8 of 366 readings, and exited with 0.

**Found by** a model that tested 0.6.0.

**Cause.** A backup took over an unchanged part from one under a shorter retention. Its pages kept that later start, and the replay dropped every change before it.

**Fix.** The replay widens such a page to the moment's own start. Places that 0.6.0 wrote restore rightly.

**Test.** `TestAMomentHasTheHistoryThatALongerRetentionHasLetIn`, and the retentions in `TestRandomMomentsRestoreAsTheyWereAndGoOnAsTheirOriginal`.

**Options.** Only lowering the page's start mends the case. But the page's segments may have readings before its old start that were deleted since, so `Page.Widen` first marks that time as deleted in them.
