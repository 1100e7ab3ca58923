# Slow clocks made a sound table ask to be truncated

**Found by** a model that tested the core.

**How it showed.** With the clocks behind by more than its retention, a table's refusal said that they had been ahead, and to truncate it.

**Cause.** Nothing tells clocks that are behind now from clocks that were ahead before.

**Fix.** The refusal gives the cluster's time, and says to put that right first.

**Tests.** `TestATableThatIsFreedPastThePresentAsksForTheClocksToBeChecked`.

**Cost.** None.
