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
