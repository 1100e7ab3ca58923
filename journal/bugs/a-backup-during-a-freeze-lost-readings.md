# A backup during a freeze restored a roll-up that counted too few readings

**How it showed.** The restored roll-up counted 2,018,860 of 2,020,000 readings, for good.

**Found by** a model that tested backups.

**Cause.** The backup had some parts of a step, but not where that step ended. The restored cluster cut the bucket later, and took the parts that were then in conflict for stored.

**Fix.** Before a step begins, the freezer deletes any parts from its start on. If a part is rejected, it is sent again as an overwrite, and a second rejection fails the step, so nothing is freed.

**Not chosen.** Carrying the step's end would mend neither the backups that exist nor a recovery that sets the catalog back.

**Tests.** `TestFrozenBucketsEqualTheirReadingsThroughForgottenStepsRestoresAndPowerCuts`.

**Cost.** One more query for each step.
