# Mapping a token again renamed its sensors

**Found by** a model that tested the manual's procedures and earlier fixes.

**How it showed.** After `power` was renamed, a change to one template of its map turned the sensor `kw` into `power.kw`.

**Cause.** The new map forgot the name that the table had when it was first mapped.

**Fix.** A map keeps that name from the one that it replaces, if the table is the same.

**Tests.** `TestMappingATokenToItsRenamedTableAgainKeepsItsSensors`.

**Cost.** To start afresh, remove the map first.
