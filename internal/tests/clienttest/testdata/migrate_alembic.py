"""Has Alembic generate and run the migrations of two releases of a model, and take them back."""
import sys
from pathlib import Path

import sqlalchemy as sa
from alembic import command
from alembic.config import Config
from sqlalchemy.dialects.postgresql import JSONB

folder = Path(sys.argv[2])
engine = sa.create_engine(sys.argv[1].replace("postgres://", "postgresql+psycopg2://").replace("postgresql://", "postgresql+psycopg2://"))
config = Config(folder / "alembic.ini")
command.init(config, str(folder / "scripts"))
(folder / "scripts/env.py").write_text("""
from alembic import context
given = context.config.attributes
with given["engine"].connect() as connection:
    context.configure(connection, target_metadata=given["model"], compare_server_default=True,
        include_name=lambda name, kind, _: kind != "table" or name in ("crews", "orders"))
    with context.begin_transaction():
        context.run_migrations()
""")
config = Config(folder / "alembic.ini", attributes={"engine": engine})


def model(second):
    tables = sa.MetaData(naming_convention={"uq": "uq_%(table_name)s_%(column_0_name)s", "fk": "fk_%(table_name)s_%(column_0_name)s", "ix": "ix_%(column_0_label)s"})
    sa.Table("crews", tables, sa.Column("id", sa.Integer, primary_key=True), sa.Column("name", sa.String(40 if second else 10), unique=second))
    sa.Table("orders", tables, sa.Column("id", sa.Integer, primary_key=True),
             sa.Column("crew", sa.ForeignKey("crews.id", ondelete="CASCADE" if second else None), nullable=not second, index=True),
             sa.Column("cost", sa.Numeric(8, 2) if second else sa.Integer), sa.Column("details", JSONB),
             sa.Column("status", sa.Text, server_default="open" if second else None), sa.CheckConstraint("cost >= 0", name="paid"),
             *[sa.Index("by_status", "status", "crew", unique=True)] if second else [])
    return tables


def run(statement):
    with engine.begin() as connection:
        result = connection.execute(sa.text(statement))
        return result.all() if result.returns_rows else None


def refused(statement):
    try:
        run(statement)
    except sa.exc.IntegrityError as error:
        return error.orig.diag.constraint_name


for second in False, True:
    config.attributes["model"] = model(second)
    command.revision(config, autogenerate=True)
    command.upgrade(config, "head")
    command.check(config)
    if not second:
        run("""INSERT INTO crews (name) VALUES ('night'); INSERT INTO orders (crew, cost, details) VALUES (1, 3, '{"a": 1}')""")

assert [(str(cost), details) for cost, details in run("SELECT cost, details FROM orders")] == [("3.00", {"a": 1})]
assert refused("INSERT INTO crews (name) VALUES ('night')") == "uq_crews_name"
assert refused("INSERT INTO orders (crew) VALUES (2)") == "fk_orders_crew"
assert refused("INSERT INTO orders (crew) VALUES (1), (1)") == "by_status"
assert refused("UPDATE orders SET cost = -1") == "paid"
assert [(c["name"], c["sqltext"]) for c in sa.inspect(engine).get_check_constraints("orders")] == [("paid", "cost >= 0")]
command.downgrade(config, "-1")
assert refused("DELETE FROM crews") == "fk_orders_crew" and run("SELECT cost FROM orders") == [(3,)]
command.downgrade(config, "base")
assert not sa.inspect(engine).has_table("orders")
