# `shoal.segments` was refused after more than 2 s

**Found by** a model that tested the fixes of access and definitions.

**How it showed.** During an outage the query took 4.2 s.

**Cause.** Each round of asking the leaders waited 2 s for a silent node, and a second round could follow.

**Fix.** All rounds together have 1.5 s. `shoal.weak_segments` answers instead of refusing, and still waits for the nodes' copies after that.

**Tests.** `TestTheListOfSegmentsLeavesOutNoRangeInSilence`.

**Cost.** A leader that takes over 1.5 s counts as silent.
