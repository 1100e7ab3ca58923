# Two recipes of the manual gave wrong availability

**Found by** a model that worked by the manual of 0.6.0 (U805, U806).

**How it showed.** The roll-up for OEE gave a machine that reports on change 10 of its 42 hours. "Time in state" had a machine unknown for ten hours where "Per shift" had it running.

**Causes.** The first query had no rows for shifts with no reading, and ran the present shift to its end. The second did not order a bad reading before a good one of the same time.

**Fix.** The first fills its gaps and ends at `now()`. It takes each width from the next shift's start, since `least('8 hours', ...)` would lose the hour at the end of summer time. The second has the order of its sibling.

**Tests.** `TestTheRollupForOEEGivesEveryShiftItsTime` and `TestCookbookIsRightForSignalsThatReportOnChange` run the manual's own text.
