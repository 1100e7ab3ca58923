# One odd quality made an import save bad readings as good

**How it showed.** With one quality of 255 among those of 192, readings of quality 0 and 24 went to `readings`. That came with [the fix of dropped cells](import-dropped-cells-silently.md). `192.0` and `0.0` were always both good.

**Found by** a tester, a model that wrote none of the code.

**Cause.** A column was OPC DA only if all its numbers were, and otherwise OPC UA with no doubt left. Codes were read as digits only.

**Fix.** 192 decides, whatever else is there. Where the column could be a sensor and 192 is not most of it, that is a doubt. Codes may have a fraction of zeros, HDA's flags or a sign.

**Test.** `TestAnOddQualityLeavesTheOthersTheirMeaning`.

**Cost.** A negative quality, and a bad one under HDA's flags, now go to the rejected readings.
