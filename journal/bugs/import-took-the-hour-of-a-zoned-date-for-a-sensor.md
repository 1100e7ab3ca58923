# An hour beside a date with a zone became a sensor

**How it showed.** `date,hour,flow` with `2024-03-13 00:00:00+01:00,10,1.5` saved the flow at midnight, beside a sensor called `hour`. The exit code was 0.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** Only a midnight with no zone counted as a bare date.

**Fix.** The file is refused if the dates may be midnights. Joining the two was not chosen, as the offset at midnight need not hold at that hour.

**Test.** `TestNoTimeIsLeftOutForACoarserOrAnotherOne`.

**Cost.** Such files need plain dates, or `--column ts=date`.
