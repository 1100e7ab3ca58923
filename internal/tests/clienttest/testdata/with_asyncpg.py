"""Uses a pool of asyncpg, which resets each connection and looks up the types of arrays."""
import asyncio
import datetime
import sys

import asyncpg


async def main():
    start = datetime.datetime(2024, 3, 30, 10, tzinfo=datetime.timezone.utc)
    async with asyncpg.create_pool(sys.argv[1], min_size=1, max_size=1) as pool:
        backend = await pool.fetchval("SELECT pg_backend_pid()")
        rows = await pool.fetch(
            "SELECT device, array_agg(value ORDER BY ts) FROM readings"
            " WHERE device = ANY($1) AND ts = ANY($2) AND value <> ALL($3) GROUP BY device",
            ["d2", "d9"], [start, start + datetime.timedelta(minutes=1)], [7.0])
        assert [tuple(row) for row in rows] == [("d2", [0, 0.5])], rows
        await pool.copy_records_to_table("readings", records=[("p01", "l1", "d3", "heat", start, 20.5)])
        await pool.executemany('INSERT INTO "Spare parts" (part, fits) VALUES ($1, $2)', [("belt", ["a"]), ("nut", None)])
        async with pool.acquire() as connection, connection.transaction():
            values = [row["value"] async for row in connection.cursor("SELECT value FROM readings", prefetch=4)]
        assert sum(values) == 65.5, values
        assert await pool.fetchval("SELECT pg_backend_pid()") == backend, "the pool dropped its connection"


asyncio.run(main())
