# An import refused a time beside its own day or hour

**How it showed.** A `timestamp` was refused beside a `date` of zoned midnights, an `hour` rounded down, a `time` on day zero, or a counter of ten digits under `data`. So was a full time under `date` beside an `hour`. Release 0.4.0 loaded them.

**Found by** a model that tested the fixes to the import.

**Cause.** The check for a second time took any other moment for a rival.

**Fix.** Such columns are no rivals.

**Test.** `TestWhatIsDerivedFromTheTimeIsNoRivalToIt`.

**Cost.** A zoned `date` with at most two times of day, both on a quarter of an hour, is still refused beside an `hour`.
