# COMMIT stored other values than the transaction's statements had

**Found by** a review of the last release.

**How it showed.** `UPDATE stations SET open_order = currval(...)` stored the value of a later `INSERT`, if another session touched the row before `COMMIT`.
Settings, `nextval` and subqueries of `DO UPDATE` did the like.

**Cause.** After a conflict, the commit worked every statement out again, in the session as it then was, and compared only keys and `RETURNING`.

**Fix.** A statement whose rows are as it found them keeps its result. Any other is repeated only if its plan depends on nothing but the row and its arguments. Otherwise the commit fails with `40001`.

**Tests.** `TestCommitRepeatsOnlyWhatDependsOnTheRowAlone`, `TestCommitKeepsTheValuesOfRowsThatDidNotConflict`.

**What was set aside.** Refusing to repeat the whole transaction would fail an `INSERT` with a serial key beside a plain transfer.

**Cost.** A conflict on a row that is set from `clock_timestamp()`, `random()` or the session is now `40001`. `now()` is still repeated.
