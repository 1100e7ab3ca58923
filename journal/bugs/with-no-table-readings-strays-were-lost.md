# With no table `readings`, strays were lost

**How it showed.** After `readings` was renamed, a post with no timestamps and a line of a missing table got 400, and that line was in no table.

**Found by** a model that tested the third fixes to MQTT.

**Cause.** Only a table of that name could keep strays.

**Fix.** Otherwise the first table by name that takes numbers and strings keeps them.

**Test.** `TestStraysAreNoReadingsOfTheTableThatKeepsThem`.

**Cost.** None.
