# A conflicting row was not checked

**How it showed.** `INSERT ... ON CONFLICT` took a row that broke a `CHECK`, if that row conflicted. PostgreSQL gives `23514`. No bad row was stored, and no release had it.

**Cause.** Only the changes that were made met the checks.

**Fix.** The proposed rows meet them first. A row that is then inserted is checked twice, which costs no read.

**Test.** `internal/sql/testdata/postgres/actions.txt`.
