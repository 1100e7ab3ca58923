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

**Open.** An error in what a replica computes, or below a window that makes no such calls, still comes before the rows that precede it
(`TestACursorRaisesNoErrorOfAStoredRowThatIsNotFetched`, expected to fail). The first would need pages that carry both rows and an error. No fix was tried.
