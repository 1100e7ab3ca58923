# `--repeated-hour both` moved a reading by an hour

**How it showed.** Of a half-hourly sensor's readings at 02:00 and 02:30, the second was saved an hour late. That came with [the flag](import-refused-times-that-it-once-read.md).

**Found by** a tester, a model that wrote none of the code.

**Cause.** The flag split any two readings between the hours, although it applies to every sensor of a file.

**Fix.** Rising times are split only if their neighbours are about an hour away or more, or if they have none and are within three minutes. Others stay a doubt.

**Test.** `TestBothHoursAreNotForcedOnRisingTimes`.

**Cost.** A lone rising pair that really is of both hours needs its offsets written in the file.
