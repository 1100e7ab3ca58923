# After a jump of all clocks, a table kept nothing

**Found by** a model that tested clocks, buckets and sequences.

**How it showed.** All clocks were a year ahead for 12 s. The table's history was freed, and so was the coming year: each new reading was `expired`, and was not kept as rejected either.

**Cause.** Freeing followed any step of time at once, and its cutoff never falls.

**Fix.** The freed cutoff already says when the last sweep was. If that seems over ten minutes overdue, freeing pauses for the least of that leap, a day and a quarter of the retention, through the fields that an undo uses. A table whose cutoff lies ahead all the same refuses writes, so that senders keep them.

**What lost.** The first fix missed a table that had yet to be swept, as the case's was. A new or truncated table now records its time. Comparing wall time with the node's timer tells a jump from an outage, but not after a restart with a wrong hardware clock.

**Tests.** `TestAJumpOfAllClocksFreesNothingForADay`, `TestATableThatHasFreedThePresentTakesNoReadings`.

**Cost.** After a true outage, a table can take a quarter more disk until the pause ends. Clocks that stay wrong for longer than the pause still free early.
