# Strays were treated as their keeper's readings

**How it showed.** A reading of the missing table `power` was kept as a [stray](a-mistyped-measurement-jammed-its-sender.md), and then expired by the retention of `readings`. `shoal.backfill` with the condition `true` would move it into `readings`. No release had this.

**Found by** a model that tested the third fixes to MQTT.

**Cause.** A stray was a row of `rejected_readings` like any other. One that was also bad or inexact had only that reason.

**Fix.** Its `received_at` is 100 years ahead, its reason always starts with `stray`, and `shoal.backfill` leaves it.

**Not chosen.** Leaving the lines deferred where there is a retention, which brings the jam back to most clusters. Sparing rows by their reason, which changes what replicas free and so would wait for the cluster's version.
A table of their own, which a token that may only write would have to create.

**Test.** `TestStraysAreNoReadingsOfTheTableThatKeepsThem`.

**Cost.** A stray's `received_at` is not its arrival, so strays lead any list of the newest rejected readings, the console's too, until they are deleted. Dropping `readings` drops them.
