# An import took a time of loading on the date's own day

**Found by** the model that [refused such times on other days](import-took-a-load-time-for-the-date.md), as what that fix left.

**How it showed.** Daily readings under `date`, loaded each evening at the time under `ts`, were saved at that time, with exit code 0. Release 0.4.0 took the date.

**Cause.** `ts` won whenever it fell on the date. Such a file has the same cells as one whose date is derived from its time.

**Fix.** A file that can be read in two ways is refused, and the message names the flag for each. There is only one way if a sensor has two times on one date, which the date could not tell apart, or if both columns give the same times. An `hour` counts as part of the date, and a `day` before the time as a date.

**Not chosen.** Refusing every `ts` beside a `date`, which is an ordinary data frame. Guessing from the order of the columns or the time of day.

**Test.** `TestDailyRowsWithADateAndATimeNeedAFlag`.

**Cost.** A file with a derived date needs `--column ts=ts` if its first MiB has one row for each sensor and day. With Unix times under `ts`, release 0.4.0 loaded that.
