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

**Open.** `nextval` still runs past a `LIMIT` below a window, and in a `WITH` query that `ON CONFLICT DO UPDATE` reads (`TestALimitStopsTheCallsBelowAWindowAndInAnUpsert`).
A driver's portal, unlike a cursor, computes a batch ahead of its fetches (`TestAPortalRaisesNoErrorOfARowThatIsNotFetched`). Both tests are expected to fail. No fix was tried.
