"""Uses Shoal through psycopg 3. The argument is the URL."""

import sys
import threading
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal

import psycopg

START = datetime(2024, 3, 30, 10, tzinfo=timezone.utc)
PART = ("belt", 3, Decimal("12.50"), "B1", date(2024, 2, 29), timedelta(days=2, seconds=1), ["press", None], False, b"\x00\xff")


def expect(got, want):
    assert got == want, f"got {got!r}, want {want!r}"


def expect_error(sqlstate, connection, statement):
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        expect(error.sqlstate, sqlstate)
        connection.rollback()
    else:
        raise AssertionError(f"{statement} succeeded")


with psycopg.connect(sys.argv[1]) as conn, psycopg.connect(sys.argv[1], autocommit=True) as other:
    # The sixth run of a query prepares it.
    for minutes in range(10):
        row = conn.execute(
            "SELECT count(*), max(value) FROM readings WHERE plant = %s AND device = ANY(%s) AND ts >= %s + %s LIMIT %s",
            ("p01", ["d1", "d9"], START, timedelta(minutes=minutes), 1),
        ).fetchone()
        expect(row, (10 - minutes, 4.5))

    # The transaction that psycopg holds open does not freeze what it sees.
    other.execute("INSERT INTO readings VALUES ('p01', 'l1', 'd3', 'vibration', %s, %s)", (START, 7))
    expect(conn.execute("SELECT value FROM readings WHERE device = 'd3'").fetchall(), [(7.0,)])

    for placeholder, binary in (("%t", False), ("%b", True)):
        conn.execute(f'INSERT INTO "Spare parts" VALUES ({", ".join([placeholder] * len(PART))})', PART)
        expect(conn.execute('SELECT * FROM "Spare parts"', binary=binary).fetchall(), [PART])
        conn.rollback()
    expect(conn.execute('SELECT count(*) FROM "Spare parts"').fetchone(), (0,))

    cursor = conn.cursor()
    cursor.executemany("INSERT INTO work_orders VALUES ('p01', 'l1', %s, %s, 'open')", [("d1", 1), ("d2", 2)])
    with cursor.copy("COPY readings FROM STDIN") as copy:
        copy.write_row(("p01", "l2", "d1", "speed", START, 1.5))
    conn.commit()
    expect(other.execute("SELECT count(*) FROM work_orders").fetchone(), (2,))
    with cursor.copy("COPY (SELECT ts, value FROM readings WHERE line = 'l2') TO STDOUT (FORMAT binary)") as copy:
        copy.set_types(["timestamptz", "float8"])
        expect(list(copy.rows()), [(START, 1.5)])

    expect(sum(n for n, in cursor.stream("SELECT generate_series(1, 5000)")), 5000 * 5001 // 2)
    conn.execute("SET TIME ZONE 'Asia/Tokyo'")
    expect(conn.execute("SELECT min(ts) FROM readings", binary=True).fetchone()[0].hour, 19)

    expect_error("23505", conn, "INSERT INTO work_orders VALUES ('p01', 'l1', 'd1', 1)")
    expect_error("42P01", conn, "SELECT * FROM nowhere")

    # A cancel that arrives before its statement is ignored, so keep sending them.
    finished = threading.Event()

    def cancel():
        while not finished.wait(0.05):
            other.cancel()

    canceller = threading.Thread(target=cancel)
    canceller.start()
    try:
        expect_error("57014", other, "SELECT pg_sleep(60)")
    finally:
        finished.set()
        canceller.join()
