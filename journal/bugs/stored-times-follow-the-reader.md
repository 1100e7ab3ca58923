# A time in a view or a default moved with each reader's zone

**How it showed.** A view made in Berlin with `ts >= '2026-01-02 00:00'` summed 25 parts there, 24 in UTC and 18 in Chicago.
A default and a `PREPARE` did the same.

**Found by** a review of the last release.

**Cause.** Definitions are kept as text, and a literal in one was read anew in the reader's session.

**Fix.** The binder notes as which type it reads each string of a definition. One whose value differs between two zones or moments is
replaced in the kept text by the value that it has in the definer's session, with its offset. So `'now'` and `'today'` are fixed too, as in PostgreSQL.
One literal that is read as several types gets a spelling that gives each its value, and is refused if there is none.
At first it was always refused, and a replaced string kept its `UESCAPE`. A tester, a model that wrote none of the code, found both.

**Test.** The second half of `testdata/postgres/kept_text.txt`.

**What failed on the way.** Keeping the definer's zone beside the text would have changed the catalog's format and the backup's, and not have fixed `'now'`.
Definitions that are stored already do not say in which zone they were made, so they follow the reader until they are made again.

**Cost.** `PREPARE` binds its statement twice, and reads the clock.
