# A sensor's readings appeared out of order beside a DELETE

**How it showed.** A sensor's newest reading, at time 100, had been deleted. A post had 98, 99 and 101, while old readings were being deleted. Queries saw 101 alone, and the others later, for 43 to 55 of 60 sensors.
No release had this.

**Found by** a tester, a model that wrote none of the code.

**Cause.** The first fix of [good readings that were rejected](good-readings-late-beside-a-delete.md) let the range apply what the deletion did not concern, and saved the rest afterwards, by a backfill if need be.
That also gave a device's readings two stamps. Its tests counted readings only at the end.

**Fix.** That fix was undone. A range now holds back all of the device's readings, and no later chunk of the device is sent until they are saved.

**Test.** `router`: `TestWritesDeletionsAndReadersRace` checks what queries see meanwhile. It fails both with the first fix and before it.

**Cost.** As for the other bug.
