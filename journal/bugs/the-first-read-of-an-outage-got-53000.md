# The first read of an outage got 53000

**Found by** `TestALostMajorityMultipliesNoMessages`, when an unrelated change moved its random numbers. Release 0.5.0 fails it with 2 of 24 seeds too.

**Cause.** Both hubs handed the first read back, and it had no budget to ask again. It could learn of the outage only from another read's refusal, which came a few milliseconds after its own deadline.

**Fix.** Such a read gets the 100 ms of grace that one with a call under way has. None of 40 seeds fails.

**What failed.** One free retry after a second made it 21 of 40. The hub then held the read beyond its deadline.

**What is left.** A lone read that is handed back can still get `53000`.
