"""An uncontended query of 4 s gets 57014 under a statement_timeout of 7 s, because it is executed twice.

Trigger: a write precedes it in the implicit transaction, and its result exceeds 64 KiB. CONTROL=1 omits the write.
"""
import psycopg

from cluster import IS_CONTROL, Cluster, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("""
            CREATE TABLE item (id int PRIMARY KEY, body text); CREATE TABLE export_log (id int);
            INSERT INTO item SELECT id, repeat('x', 100) FROM generate_series(1, 2000) id""")
        connection.execute("SET statement_timeout = '7s'")
        write = "" if IS_CONTROL else "INSERT INTO export_log VALUES (1);"
        try:
            connection.execute(write + "SELECT * FROM item, pg_sleep(4)")
        except psycopg.errors.QueryCanceled:
            return "a query of 4 s got 57014 under a statement_timeout of 7 s"


run_case(check)
