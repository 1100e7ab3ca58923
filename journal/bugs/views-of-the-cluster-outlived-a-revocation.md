# Views of the cluster could be read just after a revocation

**Found by** a model that tested access.

**How it showed.** For up to 165 ms after a `REVOKE` or a limit to plants, two of seven nodes still answered for `shoal.refused_lines`, `shoal.ranges` and `shoal.events`.

**Cause.** Those views need no snapshot, so the role was checked in the node's own copy of the catalog.

**Fix.** A statement that needs any right and has no snapshot reads the clock for the catalog's sake. Two messages, of `72000` and `40001`, also named a span of keys, which could be another plant's. They no longer do.

**Tests.** `TestRevocationHoldsForTheNextQueryOfTheClustersViews`, which tries every view of `shoal`. `TestClockReads` had demanded that `shoal.nodes` read no clock, and now demands one read.

**Cost.** A read of the clock for each such query, and up to 200 ms while the clock has no majority.
