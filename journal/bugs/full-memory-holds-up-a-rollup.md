# Full memory holds up a roll-up, and all freeing of its table

**How it showed.** On a node with full memory, a roll-up's first freezing is refused until there is room. The log names the cause.

**Found by** a model that tested the operator's tools, by reading.

**Cause.** Each frozen state is a new sensor.

**Fix.** Letting them all in could stop a node that is already full. So they borrow the memory that a node keeps for new replicas, from 50% to 70% of its limit, which it already gossips.
A leader lends an eighth of what is left, and then waits 15 s for that to be measured. The freezer's next try goes on from there.

**Tests.** `TestFullMemoryDoesNotKeepARollupFromBeingFrozen`. In one run, three full nodes of 512 MiB froze 15,000 states. Asked for 735,000 more, they took 47,000 in three minutes, ever more slowly, and held at most 470 MiB.

**Cost.** A full node can get fuller, which leaves less for queries and repairs. Past 70% the roll-up still waits, until the node has more memory.
