# Rows that nobody read made calls, and raised errors

**How it showed.** `nextval` ran for rows past a `LIMIT` under `DISTINCT ON`, in a `WITH` query with several or indirect readers, and in the select list of `EXISTS`.
In the same way, `WHERE 6 / (3 - g) > 0 LIMIT 2` failed on a third row that PostgreSQL never reaches. So did `EXISTS`, `ANY`, joins, `VALUES` and `FETCH`.

**Found by** testers, models that wrote none of the code. The errors showed during the fix.

**Cause.** Operators work on whole batches, and the first scan of a `WITH` query computed all of it. `EXISTS` kept its select list, grouping and order.

**Fix.**

- Where a reader may stop early, a `WITH` query runs as a coroutine, only as far as some scan has read. An inner join streams the side that makes such calls, if the other reads no devices.
- There, a batch that fails on its data is tried again a row at a time, so an error counts only if the reader gets to its row.
- `DISTINCT ON` with `ORDER BY` computes such outputs last, and `EXISTS` drops what PostgreSQL drops.

**Tests.** `postgres/unread.txt`, whose output is PostgreSQL 15's, and `TestAWithQueryThatIsGivenUpLeavesNothingRunning`.

**What failed on the way.** The coroutine stores its rows, so it could not replace the streaming of a query with one plain reader.
A tester showed that its read waited for a slow reader, and so outlived its snapshot. A `WITH` query that reads a table now runs to its end again, unless it calls the session
or is recursive. Its error still counts only for a reader that gets so far (`TestTheReadOfAHeldQueryDoesNotWaitForItsScans`).
What `EXISTS` dropped also escaped the check of an enclosing `GROUP BY`, as that tester saw. Its references to outer columns are now kept until then.

**Cost.** Such a `WITH` query takes a goroutine, and one that calls the session or is recursive may keep a read open until its statement ends, as a subquery does.
As in PostgreSQL, the number of calls depends on the plan: the stored side of a join, and rows that are sent to the replicas, are computed whole.

## Windows, upserts and portals

**How it showed.** `nextval` still ran past a `LIMIT` below a window, and in a `WITH` query that `ON CONFLICT DO UPDATE` reads. A driver's portal, unlike a cursor,
computed a batch ahead of its fetches. A lazy `WITH` query with `nextval` could get `72000`. During the fix, `shoal.create_token` was seen to run past a `LIMIT` too.

**Fix.**

- A window with nothing to sort by, over such calls and below a reader that may stop, hands on each row once the rows that it needs have come.
- A part that a change keeps for its retries runs as a coroutine if it makes such calls and its first reader may stop.
- A portal with a row limit runs as a cursor does. It stops at its last fetched row if it makes such calls. Otherwise it looks ahead as before, and an error that it meets waits for the next fetch.
- Between fetches, portals and cursors give back the values of sequences that they took ahead.
- The functions of the schema `shoal`, `pg_cancel_backend` and `pg_terminate_backend` count as such calls. A query that makes any keeps its snapshot.

**Tests.** `postgres/unread.txt`, `TestALimitStopsTheCallsBelowAWindowAndInAnUpsert`, `TestALimitStopsTheCallsThatChangeTheCluster`, `TestAReadThatWaitsForItsCallsKeepsItsSnapshot`,
`TestAPortalRaisesNoErrorOfARowThatIsNotFetched` and `TestAPortalMakesNoCallOfARowThatIsNotFetched`. `TestAWindowGivesTheSameUnderALimit` compares the two ways to compute a window.

**Cost.** Such a portal goes a row at a time. The first fetch of n rows with `nextval` takes about log2(n) + 2 rounds of Raft, where the whole query used to take that many.
A later one starts with as many values as the last used, so it takes one round if it is of the same size (`TestAFetchTakesAsManyValuesAtOnceAsTheLastUsed`).
To go on doubling across fetches would waste ever more values beside other sessions. On three nodes, 10,000 rows in fetches of 50 took 1.4 s.
A tester had measured 3.4 to 3.7 s when each fetch started from one value, and 0.16 to 0.59 s before values were given back between fetches.
A long statement that reads a table and calls `nextval` makes the replicas remember what is written meanwhile, as a cursor does.

## Replicas, and windows that make no calls

**How it showed.** `FETCH 2` from `SELECT 6 / (3 - value) FROM readings` failed on the third row. So did `LIMIT`, `EXISTS`, and `row_number() OVER ()` above such a filter.

**Cause.** A replica failed its whole page, a scan tested its condition on a whole batch, a subquery's read was held whole before any row was looked at, and a window read all its input first.

**Fix.**

- A fragment says whether its reader may stop. If so, the replica tries a failed batch again a row at a time, and ends the page with the error. Whoever reads past the rows gets it.
- A subquery's held read keeps its error behind its rows.
- A window with no keys whose input fails hands on the rows whose results do not depend on the rest, and then fails.

**Tests.** `postgres/unread_errors.txt`, whose output is PostgreSQL 15's, `TestACursorRaisesNoErrorOfAStoredRowThatIsNotFetched`,
`TestAPageThatFillsUpBeforeARowsErrorLosesNeitherRowsNorError` and `TestCombinedResultsKeepARowsErrorInItsPlace`.

**What failed on the way.** A page that fills up while a batch is tried again would go on after that batch, and lose both rows and the error. So such a page takes the rest of the batch.
PostgreSQL raised some errors that the first version did not: `first_value` and `nth_value` look at their row even if it is past the frame. They now do here, and 5,184 queries with different calls, frames and limits agree.
To keep expressions that can fail from the replicas would slow queries that work. To read again after an error would need to know which spans had been consumed.

**Cost.** Fragments are of format 4. They are never stored. A query in which no row fails does the same work as before.

## Names, window arguments and one sensor's first readings

**How it showed.** A cursor or `LIMIT` still raised the error of a later row from a condition on the names of devices or sensors, from a window function's argument, and from a filter under one sensor's `ORDER BY ts LIMIT`.

**Cause.** Each was worked out for a whole batch before any row was handed on.

**Fix.** After such a failure, a scan tests the names one at a time, and raises the error when it reaches that device or sensor. A window with no keys goes through its rows again one at a time, which also replaces its separate code for an input that fails.
A scan with a limit for each sensor tests no reading past it.

**Test.** `TestACursorRaisesNoErrorOfARowThatIsWorkedOutAhead`, which was expected to fail.

**Cost.** None for a query in which no row fails. With `ORDER BY ts LIMIT` over several sensors, PostgreSQL sorts, and so raises some errors that Shoal does not. A sort, a grouping or a window with keys still reads all its input, as PostgreSQL's do.
