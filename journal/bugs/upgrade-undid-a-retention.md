# The upgrade undid a retention that was set in its first seconds

**How it showed.** `ALTER TABLE rejected_readings RESET (retention)`, run as soon as an upgraded cluster was ready, succeeded. Seconds later the table had
the 30 days of `readings` after all.

**Found by** a review of the last release.

**Cause.** The old cluster-wide retention is adopted by a background step, which sets the period of the whole family.

**Fix.** Setting a period, and `shoal.free_expired`, adopt the family's inherited retention first. `TRUNCATE` leaves it to be adopted:
it used to clear the mark, so that a table other than `readings` went on expiring.

**Test.** `TestAChangeBeforeAdoptionHasTheEffectOfOneAfterIt`, for each change and each member.

**Cost.** None.
