# Freezing spoiled a time that was infinite or far from its bucket

**How it showed.** A roll-up with `min(CASE ... ELSE 'infinity' END)` failed with `22000` once it was frozen.

**Found by** a model that tested changes to data and definitions.

**Cause.** A state is frozen as a double precision. A time's distance from its part, or a sum of integers, was marked as failed past 2^53.

**Fix.** Such a state keeps that mark, and has its two halves of 32 bits beside it. So release 0.4.0 still refuses the bucket, and no cluster version is needed. A reading's own NaN with the mark's bits is frozen as a plain NaN.

**Tests.** `TestFrozenBucketsEqualTheirReadingsThroughForgottenStepsRestoresAndPowerCuts`.

**Cost.** Two more sensors for each such state. What 0.4.0 has frozen as failed is lost.
