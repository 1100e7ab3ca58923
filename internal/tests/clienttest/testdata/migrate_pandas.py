"""Writes frames with to_sql, which indexes their labels, and replaces them."""
import sys

import pandas as pd
import sqlalchemy as sa

engine = sa.create_engine(sys.argv[1].replace("postgres://", "postgresql+psycopg://").replace("postgresql://", "postgresql+psycopg://"))
frame = pd.DataFrame({"part": [f"p{i}" for i in range(500)], "wear": [i / 4 for i in range(500)]})
frame.to_sql("wear", engine)
frame.to_sql("wear", engine, if_exists="append")
assert pd.read_sql('SELECT part FROM wear WHERE "index" = 7', engine)["part"].tolist() == ["p7", "p7"]
assert "ix_wear_index" in pd.read_sql('EXPLAIN SELECT part FROM wear WHERE "index" = 7', engine).iloc[0, 0]

labelled = frame.set_index(["part", "wear"]).assign(count=1)
labelled.to_sql("wear", engine, if_exists="replace")
assert sorted(index["name"] for index in sa.inspect(engine).get_indexes("wear")) == ["ix_wear_part", "ix_wear_wear"]
pd.testing.assert_frame_equal(pd.read_sql_table("wear", engine, index_col=["part", "wear"]).sort_index(), labelled.sort_index())
