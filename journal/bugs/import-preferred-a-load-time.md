# An import chose between two times

**How it showed.** Of `ts` and `system_time`, or `log_time` and `event_time`, the wrong one was taken, and the exit code was 0.

**Found by** a model that tested clients and the files of pandas, polars and DuckDB.

**Cause.** The best or the first heading won, and the other column was never compared with it.

**Fix.** Two columns that are headed as the time must hold the same moments, up to their zone and precision. Demanding equal cells would refuse the usual pair of local time and UTC.

**Test.** `TestNoTimeIsLeftOutForACoarserOrAnotherOne`.

**Cost.** Such files need `--column ts=Heading`. Times that are always whole hours apart still pass for two zones.
