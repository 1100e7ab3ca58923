# A status with no value was lost

**How it showed.** With `"Value": null` nothing was kept. With no `Value`, the status and the time became sensors.

**Found by** a model that tested the connectors.

**Cause.** A status was only ever a tag of a value's line, and a data value was known only by its value.

**Fix.** It is written by itself, and an object with only OPC UA's keys is a data value.

**Test.** `TestAStatusWithNoValueIsKeptAtItsTime`.

**Cost.** None.
