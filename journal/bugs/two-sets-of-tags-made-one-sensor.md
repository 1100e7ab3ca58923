# Two sets of tags made one sensor

**How it showed.** `a=x\,b\=y` and `a=x,b=y` both gave `temp,a=x,b=y`.

**Found by** a model that tested posts and brokers.

**Cause.** Tags joined the name without their escapes.

**Fix.** A key keeps its escapes, and a value keeps those of its commas if an `=` follows one.

**Not chosen.** Escaping every comma, which would rename sensors that were never ambiguous.

**Test.** `TestLinesBecomeReadings`.

**Cost.** A sensor with such a tag goes on under a new name.
