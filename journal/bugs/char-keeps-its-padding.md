# `char(n)` kept its padding in half of the comparisons

**How it showed.** With `state char(8)`, `state IS DISTINCT FROM 'open'` was true of every row. Set operations, `DISTINCT`, `GROUP BY` and the
array functions told `'open'` of one width from that of another.

**Found by** a review of the last release.

**Cause.** Only the six comparison operators dropped the padding. Whatever hashed or sorted saw the stored bytes.

**Fix.** Every comparison, key and order of that type or its arrays goes through `plan.Unpadded`, and functions that compare through `types.CompareAs`.
Results keep their padding: a group returns one of its spellings. `octet_length` counts the padding, as in PostgreSQL. Stored rows and keys are unchanged.

A first version missed a lone `count(DISTINCT ...)`, which the optimizer turns into a grouping. It no longer does that for this type.

A tester, a model that wrote none of the code, then found two more. `IN` cast the columns in its list to a common type, which also changed comparisons of large integers and reals: it now compares each by its own operator.
And a key of `bpchar` with no length took both `'a'` and `'a '`. Keys are stored as spelled, so a new one with a trailing space is refused. Those that are stored stay, and can be restored.

**Test.** `testdata/postgres/padding.txt`, whose answers are PostgreSQL's. Twenty of its steps failed before.

**What failed on the way.** Storing the text without its padding would have changed stored keys, and the width is not known where a value is written out.

**Cost.** `ORDER BY` on a key of `char(n)` sorts, where it read rows in the order of their padded keys. That order differs beside control characters.
