"""Uses Shoal through psycopg2, which pastes values into statements. The argument is the URL."""

import io
import sys
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal

import psycopg2
import psycopg2.extras

START = datetime(2024, 3, 30, 10, tzinfo=timezone.utc)
PART = ("it's \\ a belt", 3, Decimal("12.50"), "B1", date(2024, 2, 29), timedelta(days=2, seconds=1), ["press", None], False)

with psycopg2.connect(sys.argv[1]) as conn, conn.cursor() as cursor:
    cursor.execute(
        "SELECT device, min(ts), avg(value) FROM readings WHERE device = ANY(%s) AND line IN %s AND ts >= %s - %s GROUP BY 1",
        (["d1"], ("l1", "l2"), START, timedelta(hours=1)),
    )
    assert cursor.fetchall() == [("d1", START, 2.25)]

    cursor.execute('INSERT INTO "Spare parts" VALUES %s RETURNING *', (PART + (psycopg2.Binary(b"\x00\xff"),),))
    row = cursor.fetchone()
    assert row[:-1] == PART and bytes(row[-1]) == b"\x00\xff", row

    psycopg2.extras.execute_values(cursor, "INSERT INTO readings VALUES %s", [("p02", "l1", f"d{n}", "speed", START, n) for n in range(250)])
    cursor.copy_from(io.StringIO("p02\tl1\td1\t7\n"), "work_orders", columns=("plant", "line", "device", "id"))
    conn.commit()

    cursor.execute("SELECT count(*), sum(value), count(id) FROM readings LEFT JOIN work_orders USING (plant, line, device) WHERE plant = 'p02'")
    assert cursor.fetchone() == (250, 249 * 250 / 2, 1)

    # SQLAlchemy, and so pandas, asks these when it connects.
    for statement in (
        "select pg_catalog.version()",
        "select current_schema()",
        "show transaction isolation level",
        "show standard_conforming_strings",
    ):
        cursor.execute(statement)
        assert cursor.fetchone()[0], statement
    assert psycopg2.extras.HstoreAdapter.get_oids(conn) == ((), ())
