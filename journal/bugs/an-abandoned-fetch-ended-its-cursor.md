# An abandoned fetch ended its cursor

**Found by** a model that tested the fixes for clients.

**How it showed.** asyncpg's `fetchval("FETCH 2 FROM c")` gave `55000` the second time. Release 0.4.0 gave every other row.

**Cause.** [An earlier fix](a-cursor-skipped-rows-after-a-canceled-fetch.md) took a client that wants no more rows for a failure.

**Fix.** Such a fetch moves the cursor by its whole count: the next one first passes the rest. The cursor fails only if another fetch has begun before the first had taken all its rows.

**Tests.** `TestAnAbandonedFetchMovesItsCursorByItsWholeCount`.

**Cost.** None.
