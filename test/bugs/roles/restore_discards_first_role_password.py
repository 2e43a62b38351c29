"""Promise (docs/roles.md, Restores, clones and dumps): each role name keeps its current password, and a change during a restore fails the restore.

The script varies the delay of ALTER ROLE, which sets the database's first role password, so that it falls just before the commit of a restore.
With CONTROL=1, another role already has a password.
"""
import concurrent.futures
import random
import time

import psycopg

from backup_helpers import is_password_accepted
from cluster import IS_CONTROL, PASSWORD, Cluster, run_case

ATTEMPT_SECONDS = 40


def check():
    with Cluster("--query-nodes", "1") as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        cluster.create_database("shop")
        connection = cluster.connect("shop")
        connection.execute("CREATE ROLE app LOGIN" + (f"; CREATE ROLE other LOGIN PASSWORD '{PASSWORD}'" if IS_CONTROL else ""))
        secret = connection.pgconn.encrypt_password(PASSWORD.encode(), b"app", b"scram-sha-256").decode()
        snapshot_id = cluster.call_admin("POST", "/v1/databases/shop/snapshots", {})[1]["id"]
        deadline, delay, attempt_count = time.monotonic() + ATTEMPT_SECONDS, 0.01, 0
        while time.monotonic() < deadline:
            attempt_count += 1
            with cluster.connect("shop") as connection:
                connection.execute("ALTER ROLE app PASSWORD NULL")
                restore = pool.submit(cluster.call_admin, "POST", "/v1/databases/shop/restore", {"snapshot_id": snapshot_id})
                time.sleep(delay * random.uniform(0.7, 1.3))
                try:
                    connection.execute(f"ALTER ROLE app PASSWORD '{secret}'")
                except psycopg.Error:
                    restore.result()
                    delay *= 0.9
                    continue
            delay *= 1.1
            if restore.result()[0] == 200 and not is_password_accepted(cluster, "app", PASSWORD):
                return f"in attempt {attempt_count}, ALTER ROLE and the restore succeeded, but the role's password gets 28P01"
        print(f"{attempt_count=}, {delay=}")
    return None


run_case(check)
