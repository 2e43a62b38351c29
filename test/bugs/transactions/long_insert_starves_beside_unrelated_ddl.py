"""An autocommit INSERT ... SELECT finishes while another session creates and drops an unrelated table about 30 times in the time that it takes to run.

docs/transactions.md (the catalog) promises that a statement "restarts once, and then continues under each catalog in which what it uses
is unchanged". The control's other session writes rows in place of DDL.
"""
import threading
import time

import psycopg
from cluster import Cluster, IS_CONTROL, run_case

INSERT = "INSERT INTO archive (value) SELECT n FROM source"
CHANGE = "INSERT INTO event VALUES (1)" if IS_CONTROL else "DROP TABLE IF EXISTS scratch; CREATE TABLE scratch (id int)"


def repeat_change(connection, interval, stop_event):
    while not stop_event.wait(interval):
        connection.execute(CHANGE)


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        loader, stop_event = cluster.connect("shop"), threading.Event()
        loader.execute("""CREATE TABLE source AS SELECT generate_series(1, 300000) n;
            CREATE TABLE archive (id serial PRIMARY KEY, value int); CREATE TABLE event (id int)""")
        start_time = time.monotonic()
        loader.execute(INSERT)
        duration = time.monotonic() - start_time
        loader.execute(f"SET statement_timeout = {int(duration * 20_000)}")
        thread = threading.Thread(target=repeat_change, args=[cluster.connect("shop", 1), duration / 30, stop_event])
        thread.start()
        try:
            loader.execute(INSERT)
        except (psycopg.errors.QueryCanceled, psycopg.errors.SerializationFailure) as error:
            return f"an INSERT of {duration:.1f} s got {error.sqlstate} after {time.monotonic() - start_time - duration:.1f} s"
        finally:
            stop_event.set()
            thread.join()
        return None


run_case(check)
