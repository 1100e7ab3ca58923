# A bucket from an array is an hour off

**Found by** a model that tested the manual's procedures and earlier fixes.

**How it showed.** `duration_in` gave 24 hours for Berlin's day of 23, whose start had passed `array_agg`, `mode` or `percentile_disc`.

**Cause.** A bucket's clock is not carried through arrays and ordered sets, so it ends in the session's zone.

**Fix.** Open, and not tried.

**Tests.** `TestABucketThatPassesAnArrayOrAnOrderedSetEndsOnItsOwnClock`, which is expected to fail.
