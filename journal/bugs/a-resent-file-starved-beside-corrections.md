# A resent file starved beside corrections

**Found by** a model that tested the fixes to corrections, and wrote none of them. No release had it.

**How it showed.** 90,000 repeats with one new reading, and then a correction of them, did not end in 100 s while a later reading of the sensor was being corrected. Release 0.4.0 took 1.3 s.

**Cause.** The window of the repeats was compared with the tombstones of all layers, which reach back.

**Fix.** Once a round has been held, the next locates its repeats in their layers.

**Tests.** `TestLocatedReadingsHoldTheirWriterOnlyIfOneOfThemHasGone`.

**Cost.** One more read in such a round. The first round does without it, since it waits among heavy reads.
