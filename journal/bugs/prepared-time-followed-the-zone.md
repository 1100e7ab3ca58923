# A time in a driver's prepared statement moved with the session's zone

**How it showed.** After `SET TimeZone`, a statement that was prepared through the protocol counted 33 readings in place of 24. `'now'` and `'today'` moved too.

**Found by** a model that tested answers.

**Cause.** Times are lifted out of the plan, and were read from the text at each run, in that run's zone. Arrays of times, and strings with escapes or dollar quotes, were cast at each run.

**Fix.** A prepared statement keeps its zone and its moment, and all those literals are lifted and read by them.

**Test.** `TestADriversStatementKeepsTheTimesThatItWasPreparedWith`.

**Cost.** Preparing a statement that has `'now'` or `'today'` reads the cluster's clock.
