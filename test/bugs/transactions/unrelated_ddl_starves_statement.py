"""Promise: an autocommit statement other than COPY gets no 40001, and readers do not wait for DDL.

An autocommit SELECT of 200 ms reads one table. Another connection truncates an unrelated table about 20 times a second. With
CONTROL=1, it runs DELETE in place of TRUNCATE.
"""
import threading

from background_statement import BackgroundStatement, execute_statement
from cluster import Cluster, IS_CONTROL, run_case


def check():
    with Cluster() as cluster:
        cluster.create_database("shop")
        reader, cleaner = cluster.connect("shop", 0), cluster.connect("shop", 1)
        reader.execute("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1); CREATE TABLE staging (id int)")
        is_stopped = threading.Event()

        def run_cleanups():
            while not is_stopped.wait(0.03):
                execute_statement(cleaner, "DELETE FROM staging" if IS_CONTROL else "TRUNCATE staging")

        threading.Thread(target=run_cleanups, daemon=True).start()
        query = BackgroundStatement(reader, "SELECT (SELECT count(*) FROM item), pg_sleep(0.2), (SELECT max(id) FROM item)")
        outcome = query.wait_for_outcome(45)
        is_stopped.set()
        if outcome != "SELECT 1" or query.duration > 5:
            return f"expected SELECT 1 after about 0.2 s, got {outcome} after {query.duration or 45:.1f} s"


run_case(check)
