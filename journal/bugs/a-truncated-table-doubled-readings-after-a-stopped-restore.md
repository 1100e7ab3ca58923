# A truncated table doubled readings after a stopped restore

**How it showed.** A restore was killed, and `readings` was truncated as the error said. A post with a late line then got 503 five times, and its line with no timestamp was stored five times.

**Found by** a model that tested the fixes to the operator's tools.

**Cause.** The fix that closes rejected readings during a restore left them closed when their table was truncated. They are written after a post's other lines.

**Fix.** Truncating a closed table also empties its closed rejected readings. A table takes no write at all while those are closed, as they can be for a moment at a restore's end. That refusal alone would have kept a truncated table from being used.

**Test.** `TestATableTakesNoPartOfAPostWhileItsRejectedReadingsAreClosed` and `TestATableThatIsHalfRestoredTakesNoWritesUntilItIsEmptied`.

**Cost.** None.
