"""Maps classes with SQLAlchemy's default ids."""
import sys
import uuid

import sqlalchemy
from sqlalchemy import orm
from sqlalchemy.dialects import postgresql

engine = sqlalchemy.create_engine("postgresql+psycopg2://" + sys.argv[1].split("://")[1])
Base = orm.declarative_base()


class Note(Base):
    __tablename__ = "notes"
    id = sqlalchemy.Column(sqlalchemy.Integer, primary_key=True)
    token = sqlalchemy.Column(postgresql.UUID(as_uuid=True), default=uuid.uuid4)


Base.metadata.create_all(engine)
with orm.Session(engine) as session:
    notes = [Note() for _ in range(3)]
    session.add_all(notes)
    session.commit()
    assert [note.id for note in notes] == [1, 2, 3]
    assert session.query(Note).filter_by(token=notes[1].token).one().id == 2
assert sqlalchemy.inspect(engine).get_columns("notes")[0]["autoincrement"]
Base.metadata.drop_all(engine)
