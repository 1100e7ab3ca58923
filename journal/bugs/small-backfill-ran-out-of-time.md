# `shoal.backfill` of one reading ran out of time

**How it showed.** Found by the check of the promises. On 18 starved nodes one call was refused 28 times. With 41 ranges and 20 ms of delay it always was, where `8c18952` took 0.7 s.

**Cause.** [To keep each device's rows together](device-torn-within-a-request.md), it had begun to read in order, which asks the nodes in turn under one deadline.

**Fix.** It first reads from all at once, and keeps that if it fits one batch. It takes 0.7 s again.

More than a batch was at first still read in order, since a sort would hold all the rows in memory. Those rows are now gathered by device in a temporary file, as those of a long `COPY` are.

**Tests.** `TestASmallBackfillAsksAllRangesAtOnce`, `TestALargeBackfillAsksAllRangesAtOnce`.

**Cost.** A large backfill passes through the disk, and moves nothing until it has read all. On a full disk it reads again, in order.
