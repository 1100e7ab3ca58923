# A column of `int2vector` or `oidvector` made a backup that could not be restored

**How it showed.** The backup succeeded, and its restore stopped at that table with "an array that does not start at 1".

**Found by** a tester, a model that wrote none of the code.

**Cause.** A table's definition, like `format_type`, called those types `int2[]` and `oid[]`, so the backup defined the column as an array. Its values start at 0.

**Fix.** Both give the types' own names. A restore takes such values from an earlier backup too. The column is then the array that the backup defines, and its subscripts start at 1.

**Tests.** `TestVectorsOfTheCatalogsAreRestored`, `TestVectorsThatAnEarlierBackupDefinesAsArraysAreRestored`.

**Cost.** None.
