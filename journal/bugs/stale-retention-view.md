# `shoal.retention` showed a retention that had been replaced

**Found by** a review of the last release.

**How it showed.** A node that had been paused showed the old retention and cutoffs after an acknowledged `ALTER TABLE`, with no warning.

**Cause.** The view did not say that it shows the catalog, so its statement read no clock, and used the node's own copy.

**Fix.** It says so now. The views of definitions, corrections, users and tokens did already, and those of ranges, nodes and events take nothing from the catalog.

**Test.** `TestRetentionViewIsCurrentOnANodeThatLags`.

**Cost.** One more read of the clock.
