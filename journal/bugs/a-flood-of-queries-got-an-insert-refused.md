# A flood of queries got an INSERT in a transaction refused

**Found by** a model that checked a record of clients' requests, with the checker's fault `flood`.

**How it showed.** While the same user's queries overloaded the nodes, 15 of 470 transactions that only inserted a row got `53000`.

**Cause.** In a transaction, an `INSERT` or a `COPY` looks up its keys, and that read was admitted as a query.
By reading, the same gate could refuse the comparison of resent readings, the look-up of a commit's record, and the ping of a backlog that queues, once it held 32 of those.

**Fix.** All four kinds pass the gate's backlog, the limits on costly work, and the window to a congested node. They have twice the hard limits of queries, so the queues stay bounded.
A look-up is sent with no key of cost, which every query has. So no message changes its form, and a node of 0.4.0 admits it as before.

**Tests.** `TestAnInsertInATransactionNeedsNoRoomForAQuery`, `TestAFloodOfQueriesLeavesRoomForTheLookUpsOfWrites` and `TestQueriesLeaveBoundedRoomForTheReadsOfWrites`. The other three kinds have no test of their own.

**Cost.** Those reads still queue behind queries, and a flood of them now gets queries refused before itself.
