"""Promise: at `storage_bytes`, reads and deletes still work.

Migration tools take an advisory lock before they run a migration. The database is above its storage budget, and the
migration would drop the table that fills it. The control leaves the budget large.
"""
import time

import psycopg

from cluster import Cluster, IS_CONTROL, run_case

LOCK_CALLS = ["pg_advisory_lock(1)", "pg_try_advisory_lock(2)", "pg_advisory_xact_lock(3)", "pg_advisory_lock_shared(4)"]


def check():
    with Cluster("--query-nodes", "1") as cluster:
        cluster.create_database("shop")
        with cluster.connect("shop") as connection:
            connection.execute("CREATE TABLE log (id int PRIMARY KEY, body text)")
            connection.execute("INSERT INTO log SELECT id, repeat('x', 1000) FROM generate_series(1, 2000) id")
        if not IS_CONTROL:
            status, body = cluster.call_admin("PATCH", "/v1/databases/shop", {"budget": {"storage_bytes": 1 << 20}})
            assert status == 200, body
        time.sleep(1.5)
        failures = []
        with cluster.connect("shop") as connection:
            connection.execute("DELETE FROM log WHERE id = 1")
            for call in LOCK_CALLS:
                try:
                    connection.execute(f"SELECT {call}")
                except psycopg.Error as error:
                    print(call, error.sqlstate, error.diag.message_primary)
                    failures.append(f"{call} got {error.sqlstate}")
            connection.execute("DROP TABLE log")
        return "at a full storage budget, " + ", ".join(failures) if failures else None


run_case(check)
