# One reader's idle cursors made a node refuse every query

**Found by** a review of the last release.

**How it showed.** Nine connections left 8,192 portals suspended. The idle node then gave `53000` to every query of every user.

**Cause.** A read counted toward the node's 8,192 for as long as it lasted, also while its result waited for the client.

**Fix.** A read gives up its slot while it hands a result over, and takes it back without being refused. The slots bound work for the cluster. What a suspended portal keeps is a matter for the memory budget.

**Test.** `sim` `TestReadsThatWaitForTheirClientsKeepNoOtherOut`.

**Cost.** Two atomic additions for each partial result.
