# A cancel of a portal killed the node

**How it showed.** A reader canceled asyncpg cursors, and the node died of a nil call after 205 cancels in one run and 540 in another. Pipelined portals took 7 and 30.

**Found by** a model that tested clients, imports and the console.

**Cause.** The callback that passes a cancel on has a goroutine of its own. It read the portal's cancel function when it ran, by which time the portal could be closed and zeroed, or bound anew.

**Fix.** The callback gets the function when it is registered.

**Test.** `TestALateCancelReachesOnlyThePortalThatWasRunning`.

**Cost.** None.
