# The console misled readers, and its charts hid or invented values

**How it showed.** A reader was told "Slow statements: None." A page kept other plants' events after its user was limited. A chart drew 1.8e308 level with 20, lost its axis at 3.4e38, failed if a mean overflowed, joined four empty buckets, and drew a grouped integer as a series.

**Found by** a model that used the console as a new user.

**Cause.** The page did not know the role, and only ever added events. The chart library has no ticks that large. A line broke only after five usual intervals. Only texts told series apart.

**Fix.** The overview has the role, and a limited one clears the past. A value beyond 1e30 is a triangle at the edge, and no part of the scale or the mean. A regular series breaks at one missed value. The node says which columns are grouped by, and the page infers one where rows share a time.

**Tests.** `TestAReaderIsToldWhatIsNotTheirsToSee`, `TestChartsMarkHugeValuesAndBreakAtEmptyBuckets`.

**What failed.** Breaking at every empty bucket was considered. It would dash the plot of a sensor that reports every 15 s in buckets of 10 s.
