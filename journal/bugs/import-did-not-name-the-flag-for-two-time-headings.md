# An import did not name the flag for a file with `Time` and `time`

**How it showed.** With times under `Time` and numbers under `time`, the rows were malformed, or no column held values. No message named `--column ts=Time`.

**Found by** a tester, a model that wrote none of the code.

**Cause.** The exact match was taken for the time of day, and its namesake for the date.

**Fix.** If the match gives no times and a namesake has them, the file is refused, and the message names the flag.

**Test.** `TestANamesakeOfTheTimesNamesItsFlag`.

**Cost.** None.
