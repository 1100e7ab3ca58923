# A bucket as the default of lag was an hour off

**Found by** a model that tested the manual's procedures and earlier fixes.

**How it showed.** `duration_in` gave 24 hours for Berlin's day of 23, whose start was the default of `lag`.

**Cause.** The default was looked at only if the first argument was a bucket too.

**Fix.** Either may be one.

**Tests.** `TestABucketThatIsPickedOrKeptEndsOnItsOwnClock`.

**Cost.** None.
