# A zero byte beside a NULL made a query spin for ever

**How it showed.** `GROUP BY`, `IN` or a join on a `bytea` with `'\x00'` and NULL never ended. No timeout stopped it, and neither did SIGTERM.

**Found by** a tester, a model that wrote none of the code.

**Cause.** One random word stood both for NULL and for a string's length, so the two keys had one hash under every seed. The table tried new seeds without end.

**Fix.** The length has a word of its own. After 32 seeds, the statement fails with an internal error.

**Test.** `TestNoTwoKeysAlwaysCollide`.

**What failed on the way.** Nothing.

**Cost.** None.
