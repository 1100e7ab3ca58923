# A cursor's change was logged as FETCH

**Found by** a model that tested the fixes of access.

**How it showed.** The entry of a function that a cursor called said `FETCH c`, and had no error if the call failed.

**Cause.** The cursor pointed at the text that its session scans each statement into, and nothing ended its entries.

**Fix.** It keeps its own text, and each fetch takes over its entries.

**Tests.** `TestACursorsCallIsAuditedUnderItsOwnText`.

**Cost.** None that was measured.
