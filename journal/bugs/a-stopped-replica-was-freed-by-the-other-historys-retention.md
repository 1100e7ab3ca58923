# A stopped replica lost its readings to the other history's retention

**Found by** a model that tested the fix that keeps two histories apart.

**How it showed.** The first history had 1,000 readings that were a week old. The second set a retention of a day, and called `shoal.free_expired`. When the first was chosen 150 s after its node's return, those readings were freed, and a query for them got `72000`.

**Cause.** The returning node now takes the catalog that went on, and freed its whole store by that.

**Fix.** A node with a stopped replica does not free its store's expired blocks.

**Test.** `TestANodeThatKeepsALostHistoryFreesNothing`.

**Cost.** That node's disk keeps expired readings until a history is chosen.
