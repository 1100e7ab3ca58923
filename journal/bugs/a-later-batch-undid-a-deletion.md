# A later batch of a write undid a deletion

**How it showed.** On three nodes, one `shoal.backfill` moved 180,001 rejected readings. Meanwhile another moved the last of them, and a `DELETE` removed it.
The first call then saved it again, and succeeded. So did a call of one batch whose condition was slow.

**Found by** a tester, a model that wrote none of the code, by reading.

**Cause.** A range holds back readings that were deleted after a command's *since*. Each batch took that stamp afresh, so it covered only deletions during the batch.
The same was true of a `COPY`, an `INSERT` or a post of several batches.

**Fix.** All batches of a stream have the first one's *since*. `shoal.backfill` uses the stamp at which it read its rows. The check for vacant times is still each batch's own.

**Tests.** `TestASlowMoveOfRejectedReadingsBringsNoDeletedOneBack`, `TestALaterBatchBringsNoDeletedReadingsBack`.

**What failed.** Nothing else was tried.

**Cost.** The documented limit of about 30 s now counts from the request's first batch. A backfill that has run for longer gets `40003` if any reading of a sensor that it has yet to load is deleted.
So does `shoal.backfill` under a transaction's snapshot that is so old. No format changes.

**Still open.** A tester met that cost: a backfill of 45 s failed beside deletions of other times, and had worked before. `TestALongBackfillIsSavedBesideADeletionOfOtherTimes` is expected to fail.
The fix stays, because the old bug silently brought deleted readings back, and this one is an explicit error that a second try gets past.
Three ways out were considered, and none was built. A newer *since* for later batches is the old bug. Asking the tombstones for longer would let replicas disagree, as each joins old ones at a moment of its own.
A longer `DeletionMemory` only moves the limit, and changes what logged commands do. A real fix needs a replicated record of the times that were deleted since each running backfill began, which changes a format.
