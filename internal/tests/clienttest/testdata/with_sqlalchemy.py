"""Reflects tables with SQLAlchemy, and reads and writes them with pandas."""
import concurrent.futures
import sys
import threading
import warnings

import pandas
import sqlalchemy

warnings.simplefilter("error", sqlalchemy.exc.SAWarning)
engine = sqlalchemy.create_engine("postgresql+psycopg2://" + sys.argv[1].split("://")[1])

inspector = sqlalchemy.inspect(engine)
assert {"readings", "Spare parts"} <= set(inspector.get_table_names())
assert inspector.get_view_names() == ["presses"]
assert inspector.get_pk_constraint("readings")["constrained_columns"] == ["plant", "line", "device", "sensor", "ts"]
assert inspector.get_indexes("readings") == []
assert inspector.get_foreign_keys("readings") == []
assert inspector.get_unique_constraints("readings") == []
assert inspector.get_check_constraints("readings") == []

metadata = sqlalchemy.MetaData()
metadata.reflect(engine, views=True)
parts = metadata.tables["Spare parts"]
assert (parts.c.price.type.precision, parts.c.price.type.scale, parts.c.code.type.length) == (8, 2, 4)
assert not parts.c.stock.nullable and parts.c.price.nullable
with engine.begin() as connection:
    connection.execute(parts.insert(), [{"part": "belt", "fits": ["press"]}])
    row = connection.execute(parts.select()).one()
    assert (row.part, row.stock, row.fits) == ("belt", 0, ["press"]), row

frame = pandas.read_sql_table("readings", engine)
assert len(frame) == 20 and frame["value"].sum() == 45
assert frame["ts"].min() == pandas.Timestamp("2024-03-30 10:00Z")
frame.groupby("device", as_index=False)["value"].max().to_sql("peaks", engine, index=False)
assert pandas.read_sql_table("peaks", engine)["value"].tolist() == [4.5, 4.5]

# A table is read and replaced in one transaction, again and again, beside a writer.
done = threading.Event()


def write():
    with engine.connect().execution_options(isolation_level="AUTOCOMMIT") as writer:
        while not done.is_set():
            writer.execute(sqlalchemy.text("INSERT INTO peaks VALUES ('extra', 0)"))


with concurrent.futures.ThreadPoolExecutor() as pool:
    writing = pool.submit(write)
    try:
        for _ in range(5):
            with engine.begin() as connection:
                peaks = pandas.read_sql(sqlalchemy.text("SELECT * FROM peaks WHERE device <> 'extra'"), connection)
                peaks.assign(value=peaks["value"] + 1).to_sql("peaks", connection, index=False, if_exists="replace")
    finally:
        done.set()
    writing.result()
assert pandas.read_sql_table("peaks", engine)["value"].sum() == 19
