# Rejected readings were partial during a restore

**How it showed.** `rejected_readings` counted 10,000 of 200,000 rows, with no error.

**Found by** a model that tested the operator's tools.

**Cause.** A restore closed every kind of table but that one.

**Fix.** It closes a table's whole family.

**Test.** `TestNoOtherClientUsesATableUntilItsRestoreHasEnded`, which now reads those too.

**Cost.** After a stopped restore, a `TRUNCATE` must name them as well.
