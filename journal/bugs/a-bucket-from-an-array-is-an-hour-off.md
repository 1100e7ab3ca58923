# A bucket from an array is an hour off

**Found by** a model that tested the manual's procedures and earlier fixes.

**How it showed.** `duration_in` gave 24 hours for Berlin's day of 23, whose start had passed `array_agg`, `mode` or `percentile_disc`.

**Cause.** A bucket's clock was not carried through arrays and ordered sets, so it ended in the session's zone.

**Fix.** An array, a time vector or an ordered set has one ending for all its buckets. Every function that makes or takes one passes that on, so there is no list of functions to keep. Where the buckets' zones may differ from row to row, the query is refused with `22023`.

**Tests.** `TestABucketThatPassesAnArrayOrAnOrderedSetEndsOnItsOwnClock`.

**Cost.** That refusal, also where a column of zones happens to hold only one.
