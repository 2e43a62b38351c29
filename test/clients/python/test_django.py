"""Django's migrations, ORM and introspection, on its own auth, session and content type applications."""

import io
import os
import unittest
from urllib.parse import urlparse

import django
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, connection, models, transaction
from django.db.models import functions

URL = urlparse(os.environ["DATABASE_URL"])
settings.configure(
    DATABASES={"default": {
        "ENGINE": "django.db.backends.postgresql", "NAME": URL.path[1:], "USER": URL.username,
        "PASSWORD": URL.password, "HOST": URL.hostname, "PORT": URL.port,
    }},
    INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth", "django.contrib.sessions"],
    USE_TZ=True, TIME_ZONE="Europe/Oslo", SECRET_KEY="test", DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
)
django.setup()

from django.contrib.auth.models import Group, Permission, User  # noqa: E402 (models need the settings)


class Order(models.Model):
    user = models.ForeignKey(User, on_delete=models.CASCADE)
    total = models.DecimalField(max_digits=8, decimal_places=2)
    details = models.JSONField(default=dict)
    placed_at = models.DateTimeField(db_index=True)

    class Meta:
        app_label = "auth"
        db_table = "shop_order"
        constraints = [models.CheckConstraint(check=models.Q(total__gte=0), name="total_is_not_negative")]


class LifeCycleTest(unittest.TestCase):
    """The tests run in name order, and each continues from the previous one."""

    def test_1_migrate(self):
        call_command("migrate", verbosity=0)
        with connection.schema_editor() as editor:
            editor.create_model(Order)
        self.assertTrue(Permission.objects.filter(codename="add_user").exists())

    def test_2_write_and_query(self):
        ada, _ = User.objects.get_or_create(username="ada")
        User.objects.update_or_create(username="bob", defaults={"email": "bob@example.com"})
        editors = Group.objects.create(name="editors")
        editors.permissions.set(Permission.objects.filter(codename__startswith="add_"))
        ada.groups.add(editors)
        orders = Order.objects.bulk_create(
            Order(user=ada, total=total, details={"gift": total > 1}, placed_at="2024-03-31T22:30:00Z") for total in (1, 2, 3))
        orders[0].total = 5
        Order.objects.bulk_update(orders[:1], ["total"])

        self.assertTrue(ada.has_perm("auth.add_group"))
        totals = User.objects.annotate(spent=models.Sum("order__total", filter=models.Q(order__details__gift=True)))
        self.assertEqual(list(totals.order_by("username").values_list("spent", flat=True)), [5, None])
        months = Order.objects.annotate(month=functions.ExtractMonth("placed_at")).values_list("month").annotate(models.Count("id"))
        self.assertEqual(list(months), [(4, 3)])
        ranked = Order.objects.annotate(rank=models.Window(functions.Rank(), order_by=models.F("total").desc())).order_by("id")
        self.assertEqual([order.rank for order in ranked.select_related("user").iterator(chunk_size=2)], [1, 3, 2])
        self.assertEqual(User.objects.filter(username__iexact="BOB").exclude(models.Exists(Order.objects.filter(user=models.OuterRef("pk")))).count(), 1)

    def test_3_nested_transactions_and_deferred_foreign_keys(self):
        with transaction.atomic():
            Order.objects.create(user_id=50, total=1, placed_at="2024-01-01T00:00:00Z")
            with self.assertRaises(IntegrityError), transaction.atomic():
                Order.objects.select_for_update().update(total=-1)
            User.objects.create(id=50, username="late")
        with self.assertRaises(IntegrityError), transaction.atomic():
            Order.objects.update(user_id=99)
        User.objects.get(username="ada").delete()
        self.assertEqual(list(Order.objects.values_list("user__username", flat=True)), ["late"])

    def test_4_alter_and_introspect(self):
        widened = models.DecimalField(max_digits=12, decimal_places=3, null=True, unique=True)
        widened.set_attributes_from_name("amount")
        widened.model = Order
        with connection.schema_editor() as editor:
            editor.alter_field(Order, Order._meta.get_field("total"), widened)
        output = io.StringIO()
        call_command("inspectdb", stdout=output)
        self.assertIn("amount = models.DecimalField(unique=True, max_digits=12, decimal_places=3, blank=True, null=True)", output.getvalue())
        self.assertIn("unique_together = (('user', 'group'),)", output.getvalue())
        with connection.cursor() as cursor:
            constraints = connection.introspection.get_constraints(cursor, "shop_order")
        self.assertEqual(constraints["total_is_not_negative"]["columns"], ["amount"])

    def test_5_flush_and_revert(self):
        with connection.schema_editor() as editor:
            editor.delete_model(Order)
        call_command("flush", interactive=False, verbosity=0)
        self.assertEqual(User.objects.create(username="first").id, 1)
        call_command("migrate", "contenttypes", "zero", verbosity=0)
        self.assertEqual(connection.introspection.table_names(), ["django_migrations", "django_session"])


unittest.main(failfast=True)
