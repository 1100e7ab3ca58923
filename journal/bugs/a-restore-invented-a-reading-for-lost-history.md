# A restore invented a reading for a sensor whose history was given up

**How it showed.** The restore had a reading of 0 at 1970-01-01, and failed its count.

**Found by** a model that tested the operator's tools.

**Cause.** The backup had the sensor with an empty outline, which passed for a window from 0 to 0.

**Fix.** A restore skips such a sensor, so the backups that exist restore too.

**Tests.** `TestASensorWhoseHistoryWasGivenUpIsRestoredWithNoReading`.

**Cost.** None.
