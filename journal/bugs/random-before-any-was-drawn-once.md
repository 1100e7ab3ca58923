# `random()` before `ANY` was drawn once

**How it showed.** `WHERE random() < ANY (SELECT 0.5)` kept all rows or none. Release 0.4.0 does the same.

**Found by** a model that tested the fixes of the binder and optimizer, by comparing with PostgreSQL.

**Cause.** A subquery that uses no outer column runs once, and its test was counted as a part of it.

**Fix.** A subquery with a volatile test runs for each row.

**Tests.** `samples.sql` in `TestAnswersMatchPostgres`.

**Cost.** Such a subquery reads its input for each row.
