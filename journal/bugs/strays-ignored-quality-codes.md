# Strays ignored `quality_codes`

**How it showed.** With `quality_codes = 'da'` on `readings`, a mistyped line with the status 0 was kept as `stray`, and not as `stray, bad`. The manual's statement then moved the bad value into its table.

**Found by** a model that tested the fixes to MQTT and posts, by reading.

**Cause.** The stand-in for a missing table had no codes. Readings that are kept for want of memory are judged by their own table first, and were right.

**Fix.** It has those of the table that keeps the strays. Those that the missing table will get cannot be known, and the statuses stay beside the readings.

**Test.** `TestStraysAreJudgedByTheQualityCodesOfTheTableThatKeepsThem`.

**Cost.** None.
