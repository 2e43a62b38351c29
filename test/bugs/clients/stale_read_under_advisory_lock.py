"""After it acquires an advisory lock, a block misses the previous holder's acknowledged commit, and its write gets 40001.

Two requests run the same block: load a row that nobody changes, take pg_advisory_xact_lock, check for a payment, insert one if
there is none. The first idles for 2 s before COMMIT, as for a call to a payment provider. CONTROL=1 shortens that to 0.3 s.
"""
import concurrent.futures
import time

import psycopg

from cluster import IS_CONTROL, Cluster, run_case

IDLE_SECONDS = 0.3 if IS_CONTROL else 2
COUNT_QUERY = "SELECT count(*) FROM payments WHERE order_id = 1"
INSERT_STATEMENT = "INSERT INTO payments (order_id) VALUES (1)"


def acquire_order_lock(connection):
    connection.execute("BEGIN")
    connection.execute("SELECT * FROM users WHERE id = 1")
    connection.execute("SELECT pg_advisory_xact_lock(1)")


def check():
    with Cluster() as cluster, concurrent.futures.ThreadPoolExecutor() as executor:
        cluster.create_database("shop")
        first, second = cluster.connect("shop"), cluster.connect("shop", 1)
        first.execute("CREATE TABLE users (id int PRIMARY KEY, name text); INSERT INTO users VALUES (1, 'ann');"
                      "CREATE TABLE payments (id serial PRIMARY KEY, order_id int)")
        acquire_order_lock(first)
        first.execute(COUNT_QUERY)
        first.execute(INSERT_STATEMENT)
        acquisition = executor.submit(acquire_order_lock, second)
        time.sleep(IDLE_SECONDS)
        first.execute("COMMIT")
        acquisition.result(30)
        payment_count = second.execute(COUNT_QUERY).fetchone()[0]
        if payment_count == 1:
            return None
        try:
            second.execute(INSERT_STATEMENT)
            second.execute("COMMIT")
            outcome = "committed"
        except psycopg.Error as error:
            outcome = f"got {error.sqlstate}"
        return f"the next holder of the advisory lock read payment_count {payment_count} after the acknowledged COMMIT, expected 1; its INSERT {outcome}"


run_case(check)
