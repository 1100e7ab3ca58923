# A cursor skipped rows after a canceled fetch

**Found by** a model that checked the record.

**How it showed.** A `FETCH` was canceled while its rows were being sent. The cursor, which was held or older than a savepoint, then gave 222 of 900 rows in all, and a clean end.

**Cause.** A fetch took rows from the cursor before it sent them, and the cursor kept only the errors of its query.

**Fix.** A fetch that fails to send its rows ends the cursor, and each later one gets `55000`, as with a portal.

**What lost.** To put the rows back would repeat those that were sent.

**Tests.** `TestACursorSkipsNoRowsAfterAFetchThatWasCutShort`.

**Cost.** Such a cursor must be declared again.
