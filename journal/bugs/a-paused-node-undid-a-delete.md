# A paused node undid a DELETE

**How it showed.** `shoal mqtt`, `shoal import` and `shoal restore` left a paused node, and saved their data through the next. An admin deleted it. The first node went on, read the request in its socket, and saved it again.

**Found by** a model that reviewed the causes of lost data.

**Cause.** A write is under way only from when a node reads it, so the deletion counted as earlier.

**Fix.** Each try has a deadline on the cluster clock, and a sender sends no further try until that of an unanswered one has passed (`client.Fence`). [The entry on resending](../resending.md) has the options.
A restore's session also writes its table only while that is closed, and a write's rejected readings now give way to a deletion since the write began, and not only since its last snapshot.

**Tests.** `TestAPostThatWaitedInAPausedNodeUndoesNoDeletion`, `TestAStatementThatWaitedInAPausedNodeUndoesNoDeletion`, `TestAWriteAfterItsDeadlineSavesNothing`.

**Cost.** Two more round trips for each of an import's or restore's statements, and an empty post when `shoal mqtt` has been idle for a second. A node that dies with a request in flight holds its sender up for at most 5 s.
