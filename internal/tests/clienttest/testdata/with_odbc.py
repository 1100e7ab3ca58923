"""Asks psqlODBC for keys and indexes, and reads through its cursors."""
import sys
import urllib.parse

import pyodbc

url = urllib.parse.urlparse(sys.argv[1])
address = (f"Driver={{PostgreSQL Unicode}};Server={url.hostname};Port={url.port};Database=shoal;"
           f"Uid={url.username};Pwd={url.password};UseDeclareFetch=1;Fetch=3")
key = ["plant", "line", "device", "sensor", "ts"]

for autocommit in (True, False):
    connection = pyodbc.connect(address, autocommit=autocommit)
    cursor = connection.cursor()
    assert "readings" in [row.table_name for row in cursor.tables().fetchall()]
    assert [row.column_name for row in cursor.columns("readings").fetchall()] == key + ["value"]
    assert [row.column_name for row in cursor.primaryKeys("readings").fetchall()] == key
    assert [row.column_name for row in cursor.statistics("readings").fetchall()] == key
    assert cursor.foreignKeys("readings").fetchall() == []

    cursor.execute("SELECT value FROM readings WHERE device = ? ORDER BY ts", "d1")
    values = [cursor.fetchone().value]
    connection.cursor().execute('INSERT INTO "Spare parts" (part) VALUES (?)', str(autocommit))
    connection.commit()
    values += [row.value for row in cursor.fetchall()]
    assert values == [n / 2 for n in range(10)], values
    connection.close()
