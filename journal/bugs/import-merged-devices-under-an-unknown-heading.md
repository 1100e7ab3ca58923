# An import merged devices whose number had an unknown heading

**Found by** public reports.

**How it showed.** Two loggers under `moteid` became one sensor.

**Cause.** Only a heading with a separator before `id`, or one of 14 words, could identify.

**Fix.** More headings must keep one value, and the rows are asked whether a column's numbers take turns or cover the same times.

**Test.** `TestDevicesThatAColumnOfNumbersTellsApartAreNotMerged`.

**Later.** Numbers written as `1.0` and `2.0` still passed. `TestDevicesTakeTurnsAlsoIfTheirNumbersHaveAPoint`.
