# Passed clients lost their connections with another node

**Found by** a model that checked the promises from outside, and again by one that tested zones.

**How it showed.** With `--pass-clients` on eighteen nodes, the drain or death of one hub broke the connections of six other nodes' clients. `shoal local` set that flag by itself from 128 nodes, and the promises had been given an exception for it.

**Cause.** A quiet node gives the socket to its hub and closes its own, so the session lives in the hub's process.

**Fix.** Nothing sets the flag unless the operator does, and the exception is gone. `SHOAL_PASS_CLIENTS=true` gives a local cluster the flag and the hubs' share of cores, as before.
Handing idle sessions back was considered. It would cover a drain, but neither a kill nor a pause.

**Test.** `TestNoNodePassesItsClientsOnUnlessItIsAskedTo`.

**Cost.** By default, crowded local clusters lose [what the flag gains](../crowded-machines.md#figures): 200 nodes took 17.8 cores without it and 11.6 with it, and 1,000 nodes on 32 cores could not carry `veltra` without it. That was not measured again.
