"""After a caught 40P01 in a nested transaction, psycopg and Django leave the outer block normally, but nothing is stored.

Two requests each save an order, and then update two counters in opposite orders in a nested transaction whose deadlock they catch.
PostgreSQL 17 stores both orders. In the control, both use the same order of counters. Needs python3-django and python3-psycopg2.
"""
import concurrent.futures
import contextlib
import threading
import urllib.parse

import django.conf
import django.db
import psycopg

from cluster import IS_CONTROL, Cluster, run_case


def save_order(cursor, begin_transaction, order_id, barrier):
    first_id, second_id = (1, 2) if order_id == 1 or IS_CONTROL else (2, 1)
    with begin_transaction():
        cursor.execute("INSERT INTO orders VALUES (%s)", [order_id])
        with contextlib.suppress(psycopg.errors.DeadlockDetected, django.db.OperationalError), begin_transaction():
            cursor.execute("UPDATE counters SET value = value + 1 WHERE id = %s RETURNING value", [first_id])
            if not IS_CONTROL:
                barrier.wait(10)
            cursor.execute("UPDATE counters SET value = value + 1 WHERE id = %s RETURNING value", [second_id])


def find_lost_orders(url):
    def save_with_psycopg(order_id, barrier):
        with psycopg.connect(url, autocommit=True) as connection:
            save_order(connection.cursor(), connection.transaction, order_id, barrier)

    def save_with_django(order_id, barrier):
        save_order(django.db.connection.cursor(), django.db.transaction.atomic, order_id, barrier)

    address, violations = urllib.parse.urlparse(url), []
    django.conf.settings.configure(DATABASES={"default": {
        "ENGINE": "django.db.backends.postgresql", "NAME": address.path[1:], "USER": address.username, "PASSWORD": address.password,
        "HOST": address.hostname, "PORT": address.port}})
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE counters (id int PRIMARY KEY, value int)")
        connection.execute("INSERT INTO counters VALUES (1, 0), (2, 0)")
        for client_name, save in (("psycopg", save_with_psycopg), ("Django", save_with_django)):
            barrier = threading.Barrier(2)
            with concurrent.futures.ThreadPoolExecutor(2) as pool:
                futures = {order_id: pool.submit(save, order_id, barrier) for order_id in (1, 2)}
            confirmed_ids = {order_id for order_id, future in futures.items() if not future.exception()}
            assert confirmed_ids, [future.exception() for future in futures.values()]
            stored_ids = {row[0] for row in connection.execute("DELETE FROM orders RETURNING id")}
            if confirmed_ids != stored_ids:
                violations.append(f"{client_name} confirmed the orders {confirmed_ids}, but {stored_ids} were stored")
    return "; ".join(violations)


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        return find_lost_orders(cluster.get_url("shop"))


run_case(check)
