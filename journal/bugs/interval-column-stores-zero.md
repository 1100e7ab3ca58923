# A column of `interval day` stored 0 for `'90'`

**How it showed.** `'90'` was read as 90 seconds and cut down to 0 days, by `INSERT`, `UPDATE`, `DEFAULT` and `COPY`. `'1:30'` in
`interval minute to second` became an hour and a half.

**Found by** a review of the last release.

**Cause.** Only a cast gave the type's fields to the parser of intervals.

**Fix.** `builtin.FieldsInput` reads a text for such a column. Assignments use it for literals, which stay parameters of a cached plan, and `COPY` for
its fields, also in arrays. As in PostgreSQL, a parameter `$1` is read without the fields.

**Test.** `testdata/postgres/modifiers.txt`, whose answers are PostgreSQL's.

**What failed on the way.** Nothing. Values that were stored as 0 cannot be told from real ones.

**Cost.** None.
