# A long result of the sensor `''` repeated its first page for ever

**How it showed.** With 600,000 readings of a sensor whose name is empty, `SELECT * FROM readings` returned the first
279,328 again and again.

**Found by** a review of the last release.

**Cause.** A page that ends within a device says at which sensor and time to go on. The empty name also meant "from the start".

**Fix.** A position says whether it lies within a sensor. Scans of rows have no such twin: their position is a key with a byte added, and never empty.

**Test.** `TestSensorWithNoNameFillsManyPages`.

**What failed on the way.** Testing for a time other than 0 would have left the same fault at the first instant of 1970, so it was not used.

**Cost.** One byte in a position, so fragments are of format 3. They are never stored.
