# The console's charts invented and hid values

**How it showed.** The legend gave an older value for a time with no row. Values between NULLs were invisible, a silence was a ramp, and a counter had seven digits. A spike vanished beside a NaN, or among rows under 1 ms apart.

**Found by** a model that tested the console in Chromium.

**Cause.** The library's defaults look for the nearest value, join all points and draw no dots when they are dense. The page rounded values and times, and one NaN spoiled a bucket's mean and greatest.

**Fix.** `chart.js` cuts every series into stretches at NULLs and silences, draws a narrow one as dots, and reads the legend at one time. Values keep their digits, and times their microseconds. A spoiled bucket is fetched again without what is not finite, and a note says so.

**Test.** `TestAQuerysChartInventsAndHidesNothing` and `TestASensorsPlotInventsAndHidesNothing`, which read the canvas's pixels in Chromium.

**Cost.** A plot with a NaN takes a second query, over single readings.
