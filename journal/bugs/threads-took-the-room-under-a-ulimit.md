# Threads took the heap's room under a ulimit

**How it showed.** With the default budget, six busy sessions killed a node within seconds under `ulimit -d` of 450 or 512 MiB, and under `ulimit -v` of 2.1 to 2.5 GiB. Release 0.4.0 died too.

**Found by** a model that tested [the earlier fix](a-node-dies-under-a-ulimit-with-memory-to-spare.md).

**Cause.** Each thread's stack of 8 MiB counts in full, which on three cores was most of the quarter that the budget left. Under `-v`, each new thread also reserved an arena of 64 MiB, after the heap had been promised those addresses.

**Fix.** The budget leaves out the stacks of all threads and of eight more, and under `-v` one step of the heap's growth. Under `-v` the C library keeps four arenas.

**Test.** `TestTheStacksOfAllThreadsFitBesideTheBudgetWithinALimit`.

**Cost.** A smaller budget under `-d`. Under `-v`, threads share the C library's locks, which was not measured. The budget is still never under 256 MiB, so a limit that leaves less can stop a busy node.
