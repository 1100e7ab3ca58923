"""Migrates a model with Django's default id, and uses it through the ORM."""
import sys
import uuid
from urllib.parse import urlsplit

import django
from django.conf import settings

url = urlsplit(sys.argv[1])
settings.configure(USE_TZ=True, DEFAULT_AUTO_FIELD="django.db.models.BigAutoField", DATABASES={"default": {
    "ENGINE": "django.db.backends.postgresql", "NAME": url.path[1:], "USER": url.username, "PASSWORD": url.password,
    "HOST": url.hostname, "PORT": url.port,
}})
django.setup()

from django.core.management.color import no_style
from django.db import connection, models, transaction
from django.db.migrations.recorder import MigrationRecorder


class Note(models.Model):
    text = models.CharField(max_length=20)
    token = models.UUIDField(default=uuid.uuid4)

    class Meta:
        app_label = "plant"


recorder = MigrationRecorder(connection)
recorder.record_applied("plant", "0001_initial")
assert list(recorder.applied_migrations()) == [("plant", "0001_initial")]
with connection.schema_editor() as editor:
    editor.create_model(Note)

first = Note.objects.create(text="first")
with transaction.atomic():
    more = Note.objects.bulk_create([Note(text=f"n{i}") for i in range(4)])
assert [note.id for note in [first, *more]] == [1, 2, 3, 4, 5]
assert Note.objects.get(token=first.token) == first and Note.objects.last().text == "n3"
first.text = "changed"
first.save()
assert Note.objects.get(pk=1).text == "changed" and Note.objects.filter(pk__gt=3).delete()[0] == 2

Note.objects.create(id=50, text="loaded")
with connection.cursor() as cursor:
    for statement in connection.ops.sequence_reset_sql(no_style(), [Note]):
        cursor.execute(statement)
assert Note.objects.create(text="next").id == 51

# One transaction makes a table, copies another into it, drops that one, and records itself.
from django.db import migrations
from django.db.migrations.state import ModelState, ProjectState


def copy_notes(apps, _):
    memo = apps.get_model("plant", "Memo")
    memo.objects.bulk_create(memo(text=note.text) for note in apps.get_model("plant", "Note").objects.all())


state, migration = ProjectState(), migrations.Migration("0002_memos", "plant")
state.add_model(ModelState.from_model(Note))
migration.operations = [
    migrations.CreateModel("Memo", [("id", models.BigAutoField(primary_key=True)), ("text", models.TextField())]),
    migrations.RunPython(copy_notes),
    migrations.DeleteModel("Note"),
]
with connection.schema_editor(atomic=True) as editor:
    Memo = migration.apply(state, editor).apps.get_model("plant", "Memo")
    recorder.record_applied("plant", migration.name)
assert Memo.objects.count() == 5 and "plant_note" not in connection.introspection.table_names()
assert len(recorder.applied_migrations()) == 2

connection.ops.execute_sql_flush(connection.ops.sql_flush(no_style(), ["plant_memo"], reset_sequences=True))
assert Memo.objects.create(text="after the flush").id == 1 and Memo.objects.count() == 1
