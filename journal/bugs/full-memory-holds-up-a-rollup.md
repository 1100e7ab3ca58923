# Full memory holds up a roll-up, and all freeing of its table

**How it showed.** On a node with full memory, a roll-up's first freezing is refused until there is room. The log names the cause.

**Found by** a model that tested the operator's tools, by reading.

**Cause.** Each frozen state is a new sensor.

**Fix.** Open. Letting them in would multiply the sensors of a node that is already full, and could stop it. They need a form that takes no memory.

**Tests.** `TestFullMemoryDoesNotKeepARollupFromBeingFrozen` is expected to fail.

**Cost.** None.
