"""RELEASE SAVEPOINT gets 53400, so Django silently rolls back an outer atomic() block and returns normally.

The app saves an order, and an optional audit row in a nested atomic() whose errors it catches. Three runaway queries exhaust a hard budget
inside the nested block. In the control, the nested block fails with a division by zero instead. Needs python3-django and python3-psycopg2.
"""
import concurrent.futures
import contextlib

import django.conf
import django.db
import psycopg

from cluster import IS_CONTROL, LARGE_BUDGET, PASSWORD, Cluster, run_case

RUNAWAY_COUNT = 3


def run_until_throttled(connection):
    with connection, contextlib.suppress(psycopg.errors.ConfigurationLimitExceeded):
        connection.execute("SELECT count(md5(a::text)) FROM generate_series(1, 1000000000000) a")


def save_order(cluster):
    cursor = django.db.connection.cursor()
    cursor.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE audits (id int PRIMARY KEY)")
    with django.db.transaction.atomic():
        cursor.execute("INSERT INTO orders VALUES (1)")
        try:
            with django.db.transaction.atomic():
                if IS_CONTROL:
                    cursor.execute("SELECT 1 / 0")
                with concurrent.futures.ThreadPoolExecutor(RUNAWAY_COUNT) as pool:
                    list(pool.map(run_until_throttled, [cluster.connect("shop") for _ in range(RUNAWAY_COUNT)]))
                cursor.execute("INSERT INTO audits VALUES (1)")
        except django.db.DatabaseError as error:
            print("caught", error.__cause__.pgcode)


def check():
    with Cluster() as cluster:
        cluster.create_database("shop", budget={"ru_per_second": 1000, "burst_ru": 100_000})
        host, port = cluster.info["sql_addrs"][0].split(":")
        django.conf.settings.configure(DATABASES={"default": {
            "ENGINE": "django.db.backends.postgresql", "NAME": "shop", "USER": "shop", "PASSWORD": PASSWORD, "HOST": host, "PORT": port}})
        save_order(cluster)
        cluster.call_admin("PATCH", "/v1/databases/shop", {"budget": LARGE_BUDGET})
        with cluster.connect("shop", 1) as connection:
            if connection.execute("SELECT count(*) FROM orders").fetchone()[0] != 1:
                return "the outer atomic() block ended without an exception, but the order does not exist"


run_case(check)
