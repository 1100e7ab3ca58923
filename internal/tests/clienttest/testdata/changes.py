"""Follows a feed with a driver's defaults. The arguments are the driver's module and the URL."""

import importlib
import sys
import threading

driver = importlib.import_module(sys.argv[1])
CHANGES = "SELECT position, diff, id FROM shoal.changes('followed', after => %s, wait => %s)"


def insert():
    with driver.connect(sys.argv[2]) as other:
        other.cursor().execute("INSERT INTO followed VALUES (2)")


with driver.connect(sys.argv[2]) as conn, conn.cursor() as cursor:
    def changes(after, wait):
        cursor.execute(CHANGES, (after, wait))
        rows = cursor.fetchall()
        return rows[-1][0], [row[1:] for row in rows]

    position, rows = changes(None, "1 min")
    assert rows == [(1, 1), (0, None)], rows
    for _ in range(8):
        position, rows = changes(position, "1 ms")
        assert rows == [(0, None)], rows
    threading.Timer(0.1, insert).start()
    position, rows = changes(position, "1 min")
    assert rows == [(1, 2)], rows
