# Strays of two measurements became one

**How it showed.** `power` sent `l1.volts=230` and `power.l1` sent `volts=230`, and neither table existed. The reply counted two kept readings, and there was one row. No release had this.

**Found by** a model that tested the third fixes to MQTT.

**Cause.** The measurement and the sensor were joined by a dot, which either may have. The manual's `LIKE 'power.%'` would also move the second's readings to the first's table.

**Fix.** A measurement with a dot or a double quote is quoted. The manual uses `starts_with`, in which an underscore is no wildcard.

**Test.** `TestStraysAreNoReadingsOfTheTableThatKeepsThem`.

**Cost.** None.
