# A doubled row in the repeated hour moved later readings by an hour

**How it showed.** `02:10`, the same row again, then `02:40`: the last was saved in the second hour, even with `--repeated-hour first`.
Two bad readings an hour apart were counted as two and kept as one.

**Found by** a review of the last release.

**Cause.** Any time that did not rise counted as the turn of the clock. Flawed readings bypassed the settling, and always got the second hour.

**Fix.** A step back of half an hour or more is the turn. A smaller one is only if the gap that it implies is like the sensor's others, and an exact double only in an hourly log.
Flawed readings are held among their sensor's others until their times are settled.

**Test.** `TestOnlyATurnOfTheClockEndsTheFirstHour`.

**On the way.** Ignoring all doubles would have broken hourly logs of a steady value, where the double is the turn.

**Cost.** A few sparse logs now need the flag.
