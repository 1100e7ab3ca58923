# In a transaction, `ts <= now()` could miss an acknowledged reading

**Found by** a review of the last release.

**How it showed.** On a node 40 ms from the others, a transaction that began after a reading was acknowledged had a `now()` before that reading's, every time. psycopg begins one by default.

**Cause.** `BEGIN` and `SET` read no clock. They fixed `now()` by the node's own idea of the time, which lags by a message's delay.

**Fix.** `now()` is fixed by the first statement that reads the clock, which any statement that uses the time does. The node's own time is used only while the clock has no majority, with the warning as before.

**Test.** `TestTransactionsNowComesFromAReadOfTheClock`.

**What was set aside.** Reading the clock at `BEGIN` would cost every transaction a round, and refuse it during an outage.

**Cost.** `now()` is later than PostgreSQL's by the pause between `BEGIN` and that statement.
