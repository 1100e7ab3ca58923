# `interpolate` invented a spike in the first bucket

**How it showed.** Readings of 20 to 30 were charted as -270.

**Found by** a model that tried other systems' public bug reports.

**Cause.** `prev` lay before the window but after the start of its first bucket, and the line was extended backwards.

**Fix.** The line ends at its two samples. Rounding and overflow of the products cannot take a value past them either. Until an upgrade is finalized, an interpolation runs at the receiving node, so no node of 0.5.0 computes a part of it.

**Tests.** `TestAnInterpolatedValueLiesBetweenItsNeighbours`.

**What failed.** NULL for that bucket was considered. It leaves a hole at the left edge of every dashboard whose window starts at `now()` minus something.
