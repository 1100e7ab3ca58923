"""Has manage.py make and run the migrations of Django's own applications and of two releases of another, and take them all back."""
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlsplit

url, folder = urlsplit(sys.argv[1]), Path(sys.argv[2])
(folder / "plant").mkdir()
(folder / "plant/__init__.py").touch()
(folder / "settings.py").write_text(f"""
SECRET_KEY = "test"
INSTALLED_APPS = ["plant"] + ["django.contrib." + name for name in ("admin", "auth", "contenttypes", "sessions", "messages", "sites", "flatpages", "redirects")]
SILENCED_SYSTEM_CHECKS = ["admin.E403", "admin.E408", "admin.E409", "admin.E410"]
SITE_ID = 1
DATABASES = {{"default": {{"ENGINE": "django.db.backends.postgresql", "NAME": {url.path[1:]!r}, "USER": {url.username!r}, "PASSWORD": {url.password!r},
    "HOST": {url.hostname!r}, "PORT": {url.port}}}}}
""")


def manage(*arguments):
    done = subprocess.run([sys.executable, "-B", "-m", "django", *arguments, "--settings=settings"], cwd=folder, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def release(models, use):
    (folder / "plant/models.py").write_text("from django.db import models\n" + models)
    manage("makemigrations", "plant", "--noinput")
    manage("migrate")
    manage("shell", "-c", """
from django.db import IntegrityError, connection, transaction
from django.db.models import F
def refused(work):
    try:
        with transaction.atomic():
            work()
    except IntegrityError:
        return True
""" + use)


release("""
class Crew(models.Model):
    id = models.AutoField(primary_key=True)
    name = models.CharField(max_length=10, unique=True)
    members = models.ManyToManyField("auth.User")

class Order(models.Model):
    crew = models.ForeignKey(Crew, models.CASCADE)
    code = models.CharField(max_length=8, db_index=True)
    hours = models.PositiveIntegerField(null=True)
    cost = models.IntegerField(default=0)
    details = models.JSONField(default=dict)

    class Meta:
        unique_together = [("crew", "code")]
""", """
user = User.objects.create_superuser("ann", password="secret")
crew, made = Crew.objects.get_or_create(name="night")
crew.members.add(user)
Order.objects.bulk_create([Order(crew=crew, code="a", cost=3, details={"tags": ["oil"], "size": {"mm": 5.0}}), Order(crew=crew, code="b", hours=2)])
assert made and refused(lambda: Crew.objects.create(name="night")) and refused(lambda: Order.objects.create(crew=crew, code="a"))
assert refused(lambda: Order.objects.create(crew_id=99, code="c")) and refused(lambda: Order.objects.update(hours=-1))
assert Order.objects.get(details__size__mm__gt=4, details__contains={"tags": ["oil"]}, details__has_key="tags").details["size"] == {"mm": 5.0}
assert Order.objects.filter(crew__members=user).distinct().count() == 2
with transaction.atomic():
    order = Order.objects.select_for_update().get(code="b")
    order.hours += 1
    order.save()
assert Order.objects.update_or_create(crew=crew, code="b", defaults={"cost": 7})[0].hours == 3
""")

release("""
class Crew(models.Model):
    id = models.BigAutoField(primary_key=True)
    name = models.CharField(max_length=40)
    members = models.ManyToManyField("auth.User")

class Order(models.Model):
    crew = models.ForeignKey(Crew, models.SET_NULL, null=True)
    code = models.TextField(unique=True)
    hours = models.PositiveIntegerField(default=1)
    cost = models.DecimalField(max_digits=8, decimal_places=2, db_default=0)
    details = models.JSONField(default=dict)
    status = models.CharField(max_length=8, default="open")
    owner = models.ForeignKey("auth.User", models.PROTECT, null=True)

    class Meta:
        indexes = [models.Index(fields=["status", "-hours"], name="by_status")]
        constraints = [models.CheckConstraint(condition=models.Q(status__in=["open", "done"]), name="known_status")]
""", """
assert [(o.code, o.hours, str(o.cost), o.status) for o in Order.objects.order_by("code")] == [("a", 1, "3.00", "open"), ("b", 3, "7.00", "open")]
assert refused(lambda: Order.objects.update(status="opne")) and refused(lambda: Order.objects.create(code="a"))
Order.objects.bulk_create([Order(code="a", hours=9)], update_conflicts=True, unique_fields=["code"], update_fields=["hours"])
assert Order.objects.get(status="open", hours=9).crew.members.get().check_password("secret")
with connection.cursor() as cursor:
    found = connection.introspection.get_constraints(cursor, "plant_order")
assert found["by_status"]["orders"] == ["ASC", "DESC"] and found["known_status"]["columns"] == ["status"], found
""")
assert "models.ForeignKey('PlantCrew'" in manage("inspectdb", "plant_order")

manage("migrate", "plant", "0001")
manage("shell", "-c", "from django.db import connection; c = connection.cursor(); c.execute('SELECT sum(cost) FROM plant_order'); assert c.fetchone() == (10,)")
manage("migrate")
manage("flush", "--noinput")
for application in "plant", "admin", "flatpages", "redirects", "sites", "sessions", "auth", "contenttypes":
    manage("migrate", application, "zero")
assert "[X]" not in manage("showmigrations")
