# A key written another way had no action

**How it showed.** Against PostgreSQL, a parent's key that went from `1` to `1.0`, from `'1 day'` to `'24 hours'` or from `0` to `-0` set off no `ON UPDATE` action. No release had it.

**Cause.** A change was told by the key's digest, which equal values share.

**Fix.** Actions also follow a key whose text has changed. `NO ACTION` still goes by the digest, as the children keep a parent.

**Test.** `internal/sql/testdata/postgres/actions.txt`, whose output is PostgreSQL's.
