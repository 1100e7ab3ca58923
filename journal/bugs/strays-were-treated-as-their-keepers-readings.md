# Strays were treated as their keeper's readings

**How it showed.** A reading of the missing table `power` was kept as a [stray](a-mistyped-measurement-jammed-its-sender.md), and then expired by the retention of `readings`. `shoal.backfill` with the condition `true` would move it into `readings`. No release had this.

**Found by** a model that tested the third fixes to MQTT.

**Cause.** A stray was a row of `rejected_readings` like any other. One that was also bad or inexact had only that reason.

**Fix.** A table with a retention under 30 days keeps no stray that could stay with its sender. A stray's reason always starts with `stray`, and `shoal.backfill` leaves it.

**Not chosen.** The first fix put `received_at` 100 years ahead. That is a false value, which would match every query for recent rejections for good. Leaving the lines deferred where there is a retention, which brings the jam back to most clusters. Sparing rows by their reason, which changes what replicas free and so would wait for the cluster's version.
A table of their own, which a token that may only write would have to create.

**Test.** `TestStraysAreNoReadingsOfTheTableThatKeepsThem` and `TestNoShortRetentionTakesStraysFromTheirSender`.

**Cost.** Strays still expire by their keeper's retention, and go if it is dropped. Where every table has a short retention, a mistyped measurement holds up its sender.
