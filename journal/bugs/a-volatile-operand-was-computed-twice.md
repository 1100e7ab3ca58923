# A volatile operand was computed twice

**How it showed.** `(floor(random() * 2), 1) <= (1, 2)` was false for a quarter of the rows. A `RANGE` frame that was ordered by `random()` lacked its own row. Release 0.4.0 does the same.

**Found by** a model that tested the fixes of the binder and optimizer, by comparing with PostgreSQL.

**Cause.** The binder copies these operands. `BETWEEN`, `CASE` and `NULLIF` refuse a volatile one for that reason, and these did not.

**Fix.** They refuse it too. So does a row that is compared with a subquery, where it was computed once for all rows.

**Tests.** `TestScripts/shoal/repeated_operands.txt`.

**Cost.** Such a value must be computed in `FROM`.
