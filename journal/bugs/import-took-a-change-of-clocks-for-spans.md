# An import took a change of clocks for spans

**How it showed.** `2024-03-09T06:00:00-08:00` and `2024-03-10T06:00:00-07:00` were malformed. The release read them. That came with [the fix of spans](import-took-an-hour-for-the-year.md).

**Found by** a tester, a model that wrote none of the code.

**Cause.** Any two ends within two hours of their starts made spans, even if the starts did not move.

**Fix.** Two ends an hour apart are offsets if, as spans, they would overlap and differ in length. Asking only that the starts differ would still refuse a logger whose minute varies.

**Test.** `TestAChangeOfClocksMakesNoSpans`.

**Cost.** None. `06:00-07:00` beside `07:00-08:00` can be either, and still needs `--offsets`.
