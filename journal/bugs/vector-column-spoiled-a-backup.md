# A column of `int2vector` or `oidvector` made a backup that could not be restored

**How it showed.** The backup succeeded, and its restore stopped at that table with "an array that does not start at 1".

**Found by** a tester, a model that wrote none of the code.

**Cause.** A table's definition, like `format_type`, called those types `int2[]` and `oid[]`, so the backup defined the column as an array. Its values start at 0.

**Fix.** Both give the types' own names. In an earlier backup, a restore knows such a column by a value that starts at 0, and gives it its own type.
A column with only NULLs and empty values cannot be told from an array, and comes back as one.

**What failed on the way.** At first the restore loaded such values into the array that the backup defines. A view's `k[0]` then gave NULL, with no warning.

**Tests.** `TestVectorsOfTheCatalogsAreRestored`, `TestVectorsThatAnEarlierBackupDefinesAsArraysAreRestored`.

**Cost.** The restore of an earlier backup reads a table with `int2[]` or `oid[]` once more.
