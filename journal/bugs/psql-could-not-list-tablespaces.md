# psql's `\db` failed

**How it showed.** It got an error in place of an empty list.

**Found by** an earlier review, and it was a known issue.

**Cause.** `pg_tablespace_location` was missing, and for `\db+` a function and two columns.

**Fix.** They are there.

**Test.** `TestPsql`.

**Cost.** None.
