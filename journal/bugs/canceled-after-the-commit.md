# A canceled statement with RETURNING was committed all the same

**Found by** a review of the last release.

**How it showed.** `DELETE FROM queue RETURNING *` was canceled while its rows were sent. The client got 396 rows and `57014`, and all 20,000 were deleted.

**Cause.** A lone statement commits before it sends its rows, and an error in the sending went to the client as it was.

**Fix.** Once a statement has committed, it goes on under a task that no cancel or timeout ends. Any other failure from then on is `40003`, also in `COPY (...) TO` and `EXPLAIN ANALYZE`.

**Test.** `TestStatementThatHasCommittedIsNotToldOfARollback`.

**What was set aside.** `40003` for the cancel too would be true, but a queue's worker would still lose the rows.

**Cost.** Only ending the session stops such a result. It is in memory already.
