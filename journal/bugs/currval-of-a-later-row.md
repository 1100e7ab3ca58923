# `currval()` gave the value of a later row

**How it showed.** `INSERT ... SELECT nextval(s), 'WO-' || currval(s)` labelled all five orders `WO-5`. So did `UPDATE` and `RETURNING`.
Two calls of `nextval` in one row were far apart, and `current_setting` did not see `set_config`.

**Found by** a review of the last release.

**Cause.** An operator works out one expression for a whole batch before the next.

**Fix.** If a plan has a call that changes the session and another that depends on it, each operator with such a call gets its rows one at a time.
`current_setting` is volatile in a statement that calls `set_config`. The calls in a lone row of `VALUES` are made in the order of the table's columns, among its defaults.

**Test.** `testdata/postgres/session_order.txt`, whose answers are PostgreSQL's.

**What failed on the way.** Nothing.

**Cost.** Such statements lose their batches. A load into a table with one or several serial columns does not.
