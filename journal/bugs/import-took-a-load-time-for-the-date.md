# An import took a time of loading for the date

**How it showed.** Daily readings under `date`, with a `ts` that says when they were loaded, were saved at that time. Release 0.4.0 took the date.

**Found by** a model that tested the fixes to the import.

**Cause.** A fix ranked `ts` above a date, and nothing compared the two.

**Fix.** The file is refused if `ts` falls on another day than the date, in any zone if `ts` has one.

**Test.** `TestATimeOfLoadingDoesNotReplaceTheDate`.

**Cost.** A shift's date that runs past midnight needs `--column ts=ts`. Only the first MiB is compared. A time of loading on the date itself [was fixed later](import-took-a-load-time-of-the-same-day.md).
