# A COPY outlasted its deadline

**How it showed.** A node was paused within an import's `COPY`. The readings went through another node, and were deleted. When the first went on, it kept them again as `late`. Rows came back likewise, after the user had imported them again and deleted them.

**Cause.** A statement's deadline was checked only at its beginning, so that a slow link could meet it.

**Fix.** A `COPY` of rows checks it again at the end of its input. The deadline is part of a write's author, so every write checks it before it keeps a rejected reading, as only posts did.
`client.Fence` now allows twice the time of the slowest statement that was answered. So a slow link costs one repeated statement, where doubling from 5 s could have run out of tries.

**Not changed.** A pause in the moment between that check and the commit of the rows. That commit can end until its own lifetime does.

**Test.** `TestACopyThatOutlastsItsDeadlineAddsNoRowsAndNoRejectedReadings`.
