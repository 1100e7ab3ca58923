# A flood of queries got an INSERT in a transaction refused

**Found by** a model that checked a record of clients' requests, with the checker's fault `flood`.

**How it showed.** While the same user's queries overloaded the nodes, 15 of 470 transactions that only inserted a row got `53000`.

**Cause.** In a transaction, an `INSERT` or a `COPY` looks up its keys, and that read was admitted as a query.
By reading, the same gate could refuse the comparison of resent readings, the look-up of a commit's record, and the ping of a backlog that queues, once it held 32 of those.

**A fix that was undone.** In `b0998e33` all four kinds passed the gate's backlog and the limits on costly work, with twice the hard limits of queries. The checker's `flood` then passed.
A tester showed that a flood of large inserts became worse than the bug. With 1,200 sessions a node, 19 transactions committed where 444 had, and a node with a budget of 512 MiB took 594.
It also got 75 to 80% of another user's small queries refused. [Limits of their own](../attempts/reads-of-writes-have-their-own-limits.patch) mended most of that, but not the collapse.
The likely cause is that costly look-ups were no longer shed.

**Fix.** Reads of writes and of open transactions pass, but [costly ones only while fewer than 64 are under way](../lasting-overload.md#work-that-has-begun).

**Test.** `TestAnInsertInATransactionNeedsNoRoomForAQuery`, `TestLargeWritesAreRefusedOnlyInAFloodOfThem`, and the promise check's `flood`.
